# A name forgets its original after sixteen squashes

- **Bugs:** sixteen-lost-squashes
- **Status:** open
- **Tests:** `TestANameGoesBackFromManyLostCopies` in `internal/recoverer`
- **Cost:** A lost name. The snapshot is still there, but a rule or an expiry can then delete it.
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
