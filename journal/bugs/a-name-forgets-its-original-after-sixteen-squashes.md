# A name forgets its original after sixteen squashes

- **Bugs:** sixteen-lost-squashes
- **Status:** fixed
- **Tests:** `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard`
- **Cost:** After an upgrade, nothing is condemned until every shard has a base.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

A named snapshot is squashed, then its copy, and so on, 16 times in all. A forced start loses all those copies, but not the moves of the name. So does a backup that has read their shard before and shard 0 after.
The recovery removes the name, although the original is back. That breaks promise 42.

## What caused it

[A name's path](a-restore-lost-a-name-that-a-squash-had-moved.md) has room for 15 originals, and drops the oldest.

## What was tried, and what is left

We kept the path's first snapshot and dropped the second instead. The test still failed, because the first may have gone long ago, and the one that survives can be anywhere in the path.
With no limit, any tenant could grow one row of shard 0 without end, which breaks promise 79. A higher limit only moves the bug. Refusing the move would refuse it for good, since nothing shortens a path.
Not tried: a path could drop a snapshot once its reserve has ended. That needs a new message to shard 0.

## How it was fixed in the end

The bucket's log made the mechanism needless, and [it was deleted](../no-more-reserves.md). A recovery now has the copy itself, with its names.
