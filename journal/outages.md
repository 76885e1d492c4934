# Keeping one outage from becoming another

## Publishes crowded out pins

A shard admitted 5,461 calls of any kind, and a publish waits up to 10 s for the store. With the store frozen, 6,000
publishes got the shard's pins refused, though a pin needs no store.

Calls now have two classes with separate limits, on the node and on each shard, wherever they come in and whether or not they are relayed.
The class goes by the method alone. Counting only the time that a call really spends at the store would be more exact,
but a node that relays cannot see that. Refusing publishes at once while the store is down would be simpler still, but a retry
must get its recorded answer whatever the store does (I8).

Two more queues could have done the same harm. A shard admits 2,730 calls of the store's class, so that they fit into the
arbiter's queue of 4,096 when they all return together. And an HTTP/2 connection carries 1,024 calls, beyond which a stock gRPC client
queues, so that class may take only 768 of them. The same goes for the memory that a caller's calls may take: that class gets half.

## Readiness was the whole cluster's

`/readyz` made an empty commit on every shard. So one shard that was down took every node out of its load balancer, and
anybody without a credential could fill the arbiters' queues. Caching the answer would have cured only the second.

It now reads what the node already knows ([the rule](../docs/how-to/monitoring.md#is-a-node-ready)). The hard case is a node that restarts
while one of its shards is down. A rolling restart must wait for that replica, and a load balancer must not. Leaving out every
shard that has no leader would let a rolling restart run on during an ordinary election. So a shard is left out only if
another of its voters has been silent for 5 s, and some other shard has a leader. A rolling restart therefore no longer stops by itself
in a cluster that has already lost a shard, and the runbook says to begin with `status`.

## Hosts needed shard 0 after all

A node checks a host's calls against its copy of the list of holders, which it read from shard 0. A node that restarted
during an outage of shard 0 refused every host. It now borrows the longest copy of the other nodes. A copy on disk would also
survive a restart of all nodes at once, but would not help a new node. It was not built.
