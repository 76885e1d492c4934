# The plan of a forced start left out the nodes that the shard had moved to

- **Bugs:** plan-omits-move
- **Status:** fixed
- **Tests:** `TestThePlanOfAForcedStartReadsTheMemberListItself` in `internal/engine/raft`
- **Cost:** `force-start` waits up to 10 s for the first bucket before it shows its plan. The node that it asks needs the new version.
- **Found by:** the author of the fix for the forced start that passed over a learner's log; its reviewer reproduced it

## How it showed
A shard moved from nodes 1, 2 and 3 to nodes 3, 4 and 5. All stopped, and 1 and 2 returned with disks from before the move. The plan said that only node 3 might have later writes.
An operator who knew that node 3 was lost would have given up all that 4 and 5 had. That happened in a node's first two seconds, and for as long as a read from the store took over a second.

## What caused it
The plan knew of the bucket's member list only through the reports of replicas at the gate. Those read it late and with a short timeout, and a replica that runs or has been removed does not read it at all.

## How it was fixed
`force-start` has the node read the list for each stalled shard, as a cold start does. If no node can read it, the plan says so, and that the shard may have moved.
