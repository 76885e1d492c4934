# A few connections for each host

## The problem

Every client connected to every leader. On sixty machines, 16,000 clients made 960,000 connections, and a node had 18,700
files open. A client also cost something while it was idle: a ticker every 50 ms, another for each connection, a goroutine
for each connection's writes, 64 KiB for its reads, and generated clients of three services for every node that it had heard of.

## Options

| Option | |
|---|---|
| One connection, and the node relays everything | Nearly every call pays a hop, even in a cluster of three, and one slow node slows all of a host's calls. Not built. |
| Connect on demand and close idle connections | A host that makes ten calls a second reaches all sixty nodes within seconds, so nothing is ever idle. The hottest leader would have the whole fleet in any case. Not built. |
| A crowded node refuses connections | The refused hosts come back, and each try costs a handshake. Not built. |
| **Each host prefers ten nodes, drawn at random** | `client/route/nodes.go`. |

A host calls a leader directly if it is one of its ten, or if it has had fifty calls for that node within a second. One of the ten
relays the rest. So nothing is relayed in a cluster of up to ten nodes, and 20,000 hosts put about 3,300 connections on each
of sixty. That figure is arithmetic. With thirty nodes on one machine, 300 clients at 1,000 references a second had 3,073 connections, 82 to 119 on a node (039ccb0).
With sixty nodes, five calls in six take a hop, and what that costs was not measured. The leader gains from it, since relayed calls arrive in batches.

A host keeps its relay until a call through it takes over 30 ms, and then takes the next. So a slow machine costs each host about one slow call. That limit [now follows the recent calls](cells.md#what-was-built).

`GetTopology` and `GetName` moved onto the trunk, and plain connections close after 3 idle seconds. Otherwise each trunk had
an idle twin. Timers now run only while calls wait, and probes get rarer as trouble goes on.

## A collapse that shared connections had hidden

The first run with 2,000 clients on one hot snapshot, at 20,000 pins a second on a busy machine, overloaded the shard. The nodes then
fell silent for seconds at a time, and **the run took four minutes to end after its load had stopped**. A trunk that gets no answer to
its pings is given up, and until it was replaced each of its calls went by plain HTTP/1.1, on a connection of its own. A node's
memory rose to its limit. I infer that this kept it from answering the next pings; I took no profile of that phase.

Now a client whose trunk has ended makes one plain call at a time, and the others wait for the new trunk. A call that is refused as
`overloaded` also backs off faster. There is still no bound on what a whole fleet offers.

## Waiting for a leader

A call that found no leader, or a shard in its cold start, tried again every 20 ms. With thousands of them that took a quarter of a node's
CPU after a crash. A signal from each possible cause would have touched both engines and the ownership code, and a missed one would be a stall. Instead the
calls of one shard queue up (`server/wait.go`). One at a time looks, every 3 ms, and the first that is answered wakes the rest, as does a
local arbiter that starts. So the cost of waiting no longer grows with the number of calls, and a change is seen sooner than before.

## At sixty nodes

With 20,000 clients and ten preferred nodes each, the load machines collapsed while they were still connecting. They opened 1.4 million connections, and TCP sent 2.5 million packets again. Three things fed that, and all were changed before the next run, so their shares are not known.

- **Ten nodes are too many when five calls in six are relayed anyway.** A host now prefers a hundred divided by the number of nodes, and at least three. It looks further only after all of them have been silent for a second.
- **A host's first call went by plain HTTP while its multiplexed connection was being made,** so every pair had two handshakes or more. The first calls now wait for that connection, for up to 250 ms. I first let them wait without a limit, which would have cost 3 s behind a proxy that swallows the upgrade.
- **A probe fetched the whole topology.** It now asks only about the shards that calls are waiting for.

[The benchmarks](runs/catalog.md#sixty-machines) have the result.
