# Draining nodes, and zones

Replicas already left a node that had been silent for long. A drain is the same plan with another
trigger, and the start gate is unchanged: it still asks every voter, and every node that it knows.

The operator's order could live in shard 0's log, on the drained node, or in gossip. The first needs
shard 0 up, and the second cannot drain a dead node. An order only steers placement, so the latest one
wins, by gossip, and each node keeps them on disk. A removed founder stays in `founders`, which names
the repository, so new nodes got a `join` list.

A move for zones or balance is an add and then a removal, which are planned at different times. The
add is chosen by working out which voter the removal will pick. Each move then lowers the crowding of
zones, or leaves that alone and lowers the imbalance, so moves end.

## Bugs that the tests found

Neither lost data. Both left a removed node on the list for ever.

- **The order died with the node that took it** (`TestFromThreeNodesToFiveAndBack`, seed 1, its first
  run). Any node answers, and the one being removed did, and was killed at once. Now the answer waits
  until a node that is to stay has the order.
- **A stale view undid a removal** (`make renewal`, five replicas, seed 5). Removal was two orders:
  "draining" while the node had replicas, then "removed". A node that had heard neither gave the first
  again, 0.35 s after the second, and won. Now there is one order, which does not depend on the view.

One more showed up in running the runbooks: the only survivor of a forced start could take no order,
because it waited for the dead to hear it.
