# Files that had been set aside were deleted after a forced start from an older log

- **Bugs:** aside-deleted-after-force
- **Status:** fixed
- **Tests:** `TestFilesThatWereSetAsideOutliveAForcedStart`, `TestARemovedReplicaThatCannotBeOpenedMayStillBeRepaired`, `TestFilesThatAreSetAsideAfterAForcedStartAreDeleted` in `internal/engine/raft`
- **Cost:** A forced start can leave one more `given-up-…` directory on a node. So can an upgrade, if the shard was ever forced and the earlier version had not yet deleted its `aside`.
- **Found by:** the reviewer of the fix for the forced start that passed over a learner's log

## How it showed
A voter died and was replaced. Then all the present voters were lost. The replaced one returned with a snapshot's row, and another voter with a disk from before that snapshot.
`force-start` took the older log, and the replaced voter's node then deleted the only copy of the row. [An earlier fix](a-forced-start-passed-over-a-learners-log.md) had left three ways to that:

- The replaced voter could not open its rows when it returned.
- Its node had meanwhile run without its volume, and had been given another replica.
- Its node still ran an earlier version when it returned, and was upgraded before the forced start.

## What caused it
In each case the files were renamed to `aside`, which was deleted as soon as the shard had any leader. Whether a forced start had given them up was asked only once, before that start.

## How it was fixed
The directory's name now has the number of the shard's last forced start. Under a leader, a node deletes only the one with the present number, and renames any other to `given-up-0-0-…`.

A removed replica that cannot be opened is no longer set aside before the shard has a leader, so after a repair the start can be forced from it.

## Limits
In the second and third case this only kept the files. [A later fix](a-forced-start-passes-over-files-that-were-set-aside.md) lets the shard start from them.
