# Layers that were given up were deleted in no order

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestLayersThatWereGivenUpAreDeletedLeavesFirst` in `internal/recoverer`, `TestALayerThatWasGivenUpWaitsForItsChildrenOnOtherShards` in `internal/recoverer`
- **Cost:** A layer that was given up is charged for until the store confirms its deletion, and keeps its ancestors until then; it also waits for the shards of its children, in a new table.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

After a restore and `gc accept-loss`, a parent's object was deleted three seconds before its child's. Nothing kept either of them any more, so nothing was lost.

## What caused it

A recovery marked the layers that it dropped as deleted, and the scan of the bucket later found their objects as orphans, which have no order.
That became common once a recovery gave up whole chains [whose deletion had begun](a-late-delete-of-the-old-history-took-a-new-snapshot.md).

## How it was fixed

A layer that is dropped is condemned like any other. The shard is paused until its descendants are dropped too, so the sweepers then go leaves first.

The hold of another shard's link to a dropped layer ends at once, so that was true only within each shard. Now a row remembers the link, and the layer is deleted only once that shard says that the link has gone.

## Review

A second engineer read the passes and both ways in which a sweeper gets a layer, against children on the same shard and on others, and found no fault. That was only read, and no new case was run.
