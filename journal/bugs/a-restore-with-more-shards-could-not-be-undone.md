# A restore with more shards could not be undone, and a second restore never started

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreWithMoreShardsCanBeUndone` and `TestARestoreCanFollowOneThatWasUndone` in `test`, `TestAShardIsFoundedOnlyInTheClustersInWhichItHasServed` in `internal/store`
- **Cost:** `backup restore` writes one small object for each shard. After it has taken over shard 0, `force-start` waits up to 15 s for shards that did not answer.
- **Found by:** a tester of the operator's tools

## How it showed

A cluster of two shards was restored with three, and the restore was undone by the runbook. The old cluster stayed "settling" for ever.
If the operator restored again instead, the new cluster never started, because each shard "has served before".

## What caused it

A shard counted as founded if its ownership record had this cluster's generation or a later one. After an undo, the later one is that of a cluster which may have had other shards.
The recovery then waited for a shard that could not be founded. And the next restore gets the same number, so it took the undone cluster's records for its own.

## How it was fixed

A record counts only if this cluster wrote it: it has this generation, and is not one that this cluster's restore found in the bucket (`store/origin.go`).
Before a restore lets the records be replaced, it marks the shards that have served in the old cluster. So after an undo, an old shard whose disks are empty still refuses to start afresh.

The runbook gives the old nodes the new number of shards, so that the added shards' objects are accounted for. Those shards can read their records only once shard 0 serves, so `force-start` looks again after it has taken that one over.

## Limits

A restore by an earlier version has left no marks. If it is undone, a shard that has also lost all its disks starts empty, and is stopped by its record.
