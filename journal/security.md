# Credentials

**The problem.** Whoever reached a node's port could fence a host or delete every snapshot. We needed
three roles and revocation, with two constraints from the rest of the system: a grant is one commit on
one shard and must not come to need shard 0, and most grants arrive on trunks, which have one set of
headers for their whole life. The options below were weighed, and only the chosen ones were built.

## Certificates, not bearer tokens

Nodes need certificates anyway. Tokens would have added a second mechanism, a table, a way to make the
first admin's, and a secret that is sent to whoever answers. With the role in a client certificate,
issuing needs no cluster, and a trunk's caller is known from its handshake. The price: a browser must
import a file, and a proxy cannot end TLS.

## Revocations live in the bucket

| Where | Why not |
|---|---|
| A file on each node | The operator must reach every node, and a new node starts with none. |
| Shard 0 | A restore or a forced start would bring a revoked credential back. |
| Nowhere: short lives | It needs a renewal service, whose outage stops every host. |

The bucket outlives any catalog and is the same for both engines. Each node lists one prefix every two
seconds, and looks every call up in memory. While the store is down a node could refuse everybody or go
by its last list. Grants must survive that outage, so it goes by the list, which it saves. A node with
no list refuses.

A restarted node asks the bucket once before it lets a client in, even with a saved list. The window
looks too small to matter, and is not: with that wait taken out, `TestCredentialsThroughFaults` got a
revoked credential through on one of its restarts, in the one run that we made.

## Revoking a node

Nodes were exempt at first. Looking them up too was not enough:

- Raft's messages travel on one upgraded connection, and are not calls. The guard closes those. With that
  line taken out, `TestRevokingANode` fails.
- The others call the revoked node too, over connections that are already open, and believe its member
  lists. So each reply is checked, and not only each handshake.
- A revoked node relays its clients' calls. `unauthenticated` is final, and would have reached a client
  that should retry, so a node is told `unavailable`.

A cluster cannot change from http to TLS in place. Its nodes could keep their names and dial another
scheme, but then `GetTopology` would give clients URLs that do not work. The old refusal advised "an
empty dir", which on all nodes destroys the catalog; the new one names the way.

## Whose holder is this?

`Release` carries only a hold's ID, which has the holder's number and not its host.

- *Put the host into the IDs.* Stateless, but it lengthens every ID on every cluster.
- *Ask shard 0 and cache.* The first call on each node needs shard 0, and a failover sends hosts to
  nodes that they have not used, just when shard 0 may be leaderless too.
- *Copy the table to each node.* Chosen. Holders are numbered without gaps and never change hands, so
  the copy is a slice that grows at its end. It is the one thing in a node that grows with the fleet: a
  string for each boot of a host. It costs each node two empty commits a second on shard 0.

A user's delete reads the snapshot first, outside the order. That is safe because a namespace never
changes, except for an ID that does not exist *yet*. So users get `not_found` for those.

## What went wrong

- The TLS client went into `gossip.Caller`, which turned out to be saved as JSON. Nodes with a credential
  logged a warning and never saved their member lists, **and the fault test passed**, because the other
  nodes have the same facts. It was seen in a log that another failure printed. The test now looks for the file.
- The table of roles passed, and a user still could not run `snapshot list` or `prune`: both list all
  names first. Found by reading; the test now runs a user's commands too.

Two more planted bugs, believing `Tidemark-From` from clients and not checking calls on trunks, each
failed `TestAccess`.

## What it costs

A node with no credential pays one nil check for each call on a trunk. With one, we have only a rough
number: `tidemark bench` at 3,000 references a second for 15 s, with an admin's credential, on a 32-core
machine whose load average was 100 to 146 from other work. No run held its latency goal, and none had a violation.

| Run | CPU of the three nodes | Requests | Pin p50, p99 |
|---|--:|--:|--:|
| plain | 108 s | 109,124 | 48 ms, 424 ms |
| TLS | 125 s | 104,553 | 375 ms, 1,770 ms |
| plain | 107 s | 109,765 | 21 ms, 528 ms |
| TLS | 110 s | 108,641 | 52 ms, 346 ms |

That is 4% and 21% more CPU for a request. The slow run is not explained. It may be the machine, or
handshakes: the SDK opens a connection for each plain call that waits. This needs a quiet machine.

A second try, at 3665b9b and 1,500 references a second, was on a busier machine still (load 190 to 300).
The nodes took 891, 1,086 and 1,354 µs a reference without TLS, and 835, 1,074 and 646 with it, which
shows only the noise. A profile bears load better: in two more runs, TLS and the guard's checks were
2.6% and 2.8% of the nodes' CPU. That leaves out the clients, and a fleet's handshakes after a restart.

Torture over TLS found nothing: seed 10 for 4 minutes at 15006e3 before a rebase (69 faults), and seed
11 for 3 minutes at 386d2bd (51 faults).
