# Lateness must make no work

## The problem

On [sixty noisy machines](where-the-time-goes.md), hosts sent 3 to 8 probes for each pin, and a publish was tried up to twenty times. One quiet machine showed neither.

The noise here is fifteen nodes on four cores of a busy machine. Each node is stopped with SIGSTOP about every 4 s, for 100 to 500 ms, and one time in seven for up to 1.2 s.
This kernel has no `netem`, so **a late network was not imitated.** Each column is one run of 25 s, after 15 s of the same noise.

```sh
tidemark-lab bench --production --large-bucket=false --nodes 15 --shards 15 --layers 20000 --working-set 3000 \
    --holders 200 --holds 2000 --workers 2 --rate 200 --warmup 15s --duration 25s --where
```

| | Before | The clients' budgets | And jitter, and chores that ride |
|---|--:|--:|--:|
| `GetTopology` for a reference; 0.033 is the refresh | 0.24, with no stall over 500 ms | 0.107 | 0.060 |
| New leaders, of which handovers | | 21, 8 | 0, 0 |
| Commits a second | | 1,089 | 694 |
| Packets a second | | 23,200 | 20,500 |
| A pin's p99, ms | | 737 | 938 |

The price is in the last row: a call now waits out a stall of a second, where an election sometimes rescued it.

## Retries

The Go SDK held a lane's retries back only while all its calls failed, and the first answer woke them all. So a shard that served one call in ten was sent the rest again and again.
Python and TypeScript had a budget, but only for `overloaded`, and 20,000 of those budgets came to 100,000 retries a second.

| Option | |
|---|---|
| Longer pauses for each call | Not built. A failover would wait for them, and their sum still grows with the backlog. |
| The node holds each refusal for a second | Not built. It would bound older programs too, but those limits exist to free the node's memory. |
| **One budget in all three SDKs, which answers refill** | Chosen. It replaces Go's rule for outages. |

A thousand pins, of which a node refuses nine tries in ten as `overloaded`, took 5,783 tries, and now take 1,063. With `unavailable` they take 2,474, since a first retry is free (`TestRefusedCallsAreRetriedOnlyAsFastAsOthersAreAnswered`).

## Probes

A host had credit for 24 answered probes, and earned one in 5 s. For a fleet that is half a million at once, and then 4,000 a second.
But a failover needs credit only for its first probe, since the rest follow from that one's silence. So a host now has four, earns one a minute and one for 256 successes, and gets all back when a node has really failed.
A pin that fails slowly for two minutes causes under twelve, where it caused 64. A relay may also be silent for as long as the slowest recent call took, since each call that leaves it is made twice.

A standing question to a second node, which answers when the first has failed, would need no probes at all. It was not built: only the host can see that its own path is cut, and a relay that leads nothing is missed by its peers only after 2 s.

**I had counted on pings to notice a frozen node without credit.** But a node that froze before the host connected has no connection to ping, and `recover` then waited 30 s for three of them. Such a node is now probed for free if it has never been heard, or has been silent for 3.3 s of the call.

**Fewer probes showed a bug.** A host puts no new layers on a shard whose leader it takes for down, and so never found that it was back. Stray probes had hidden that.

## Elections and handovers

A follower already doubled its timeout after a long gap. But it stopped at 600 ms, forgot after 30 s, learnt nothing from a gap that ended in an election, and each replica had to learn by itself.
Now a node keeps one record of its own stalls and of its leaders'. It goes by the fourth longest in two minutes, so one or two freezes slow no later failover.
That sets the followers' timeout, the leader's for its majority, gossip's, and for how long a node must be late to count as slow. A node that has itself stood still asks once more before it calls another silent.

## Chores

Half of a thin shard's commits began with background work. Housekeeping now waits up to 100 ms for another commit, and a node's shards end that wait together.
Other chores cannot always wait, since a deep chain takes two commits for each of sixty layers. So a shard has credit for 256 of their commits, and a decision that writes a kilobyte never waits.
The benchmark's endless mark of a tiny catalog makes fewer passes for it, which is a quarter of the commits that were saved.

## An outage of the store

Each new call still got a commit of its own, and then waited for the bucket. Once the lease has lapsed, all decisions now ride like chores.
With three nodes on two cores, 150 lives and 250 pins a second, and the store frozen for 14 s, that took the commits from about 400 a second to 44, and the nodes from 1.2 cores to 0.6 or 0.7. They use 1.6 without an outage.
From the tenth second on, when calls are refused and retried, they took 1.0. Each figure is one run on a busy machine. The backlog of 5,000 was gone within 4 s, as before.

My first sign was the shard's `Stalled`. That stays false while it is a read or an increment that hangs.

## On sixty machines

With 20,000 hosts, nodes answered 0.02 `GetTopology` for a reference at 40,000 and 60,000 a second, and 0.04 at 80,000 (2828b18a). Before these changes it was 0.12 at 20,000. The hosts' refresh alone is 0.017 at 40,000.
Those machines were much quieter than the first sixty. An overload there had also given each late relayed call a second goroutine, so one timer now watches them all.

## What was left alone

Raft's heartbeats were 92 frames a second for each node, and gossip 17 reports. Both follow a node's own shards or a fixed rate, and not the size of the cluster.
On sixty machines with 20,000 hosts, no node answered more than 132 heartbeats and roll calls a second, and shard 0's leader got 294 batches of them.
