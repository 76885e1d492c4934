# A purge from the trash skipped its conditions

- **Status:** fixed
- **Found by:** A model that tested the real programs. Its checker found the first case under load, with no fault but late copies of requests.
- **Tests:** `ARefusedPurgeLeavesItAlone`, `APurgeNeedsItsSuccessor` and `APurgeNoticesAMovedName` of `TestTrash` in `test`, and `TestARefusalIsKeptUntilItsSnapshotLeavesTheTrash` in `internal/shard`
- **Cost:** A refused purge from the trash takes a write. One that lists names asks shard 0, and one with successors asks their shards. The record of a refusal stays while its snapshot is in the trash.

## How it showed

1. A purge waited on a cut link, and its retry got `snapshot_named`. Somebody then moved the snapshot to the trash for a day. The link returned, and the first try destroyed the snapshot.
2. A snapshot was in the trash, and its copy was gone for good. A purge `in_favour_of` that copy, or `replaced_by` it, succeeded. Neither was left.
3. A purge listed a name that had moved to another snapshot. It emptied the trash all the same.

## Cause

Each condition of a deletion was skipped for a snapshot that was deleted already, so that a repeat succeeds. But a purge of a snapshot in the trash is no repeat.
[The record of a refusal](a-refused-deletion-took-effect-later.md) was also removed when the snapshot entered the trash.

## Fix

`Tx.AtStake` says in one place which snapshot a deletion would change: a live one, or one whose stay a purge would shorten. The checks of refusals, successors and names all go by it.
A purge that a namespace's least time leaves nothing to do is still a repeat, so the retry of one that has succeeded is not refused.
A user's purge from the trash now needs the right to read its `replaced_by`, since the answer depends on that.

| Option | Verdict |
|---|---|
| A purge with a condition never touches the trash | Smaller, but a program that squashes, checks the copy and then purges would free nothing. |
| Compare the purge's names with the snapshot's former names | It needs no shard 0, but refuses a purge whose name has only been removed. |
| Apply the same checks to the trash's row | Chosen. |

No row or message has changed. Only a leader decides, so replicas of two versions cannot diverge.
