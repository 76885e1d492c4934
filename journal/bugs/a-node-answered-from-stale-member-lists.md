# A node answered an operator from stale member lists

- **Bugs:** E13, E14
- **Status:** fixed
- **Tests:** `TestANodeThatIsCutOffConfirmsNoRemoval`, `TestANodeWithANewDiskIsNotBackBeforeItHasHeardOfItsReplica` in `internal/engine/raft`
- **Cost:** A removal or a drain is not confirmed while some shard has no running majority, and no node is ready before it knows of a leader.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
- A node that was cut off reported a removal as complete, while the removed node was one of three voters. The operator is then told to delete its directory.
- A node with a new disk called itself ready before it had heard of its replica, so a rolling restart went on too early.

## What caused it
Both answers came from the node's own member lists, which may be outdated, or be only the founding list.

## How it was fixed
Before it says that no replica is left, a node polls the others, learns their lists, and requires an answer from a running majority of each shard.
A node is not ready until it has a report from the leader of some shard, which brings that leader's lists.

## Review
A second engineer read the change and ran its tests, also with the race detector, and found no fault. No other faults were staged.
