# A shard that has lost its disks, its head and its mark is founded again

- **Bugs:** refounded-without-mark
- **Status:** fixed
- **Tests:** `TestAShardThatHasLostItsMarkTooIsNotFoundedAgain` in `test`
- **Cost:** One more listing whenever a node asks whether a new shard has served.
- **Found by:** A model that tested cb26539d.

## How it showed

With `owners/1`, `served/1` and all disks gone, shard 1 started empty beside its own log. It said `not_found` of a confirmed snapshot, and `recover` exited with 0.

## What caused it

[Only those two objects](a-shard-that-lost-its-head-and-its-disks-was-founded-again.md) counted as signs that a shard had served.

## How it was fixed

A claim of a block of serials counts too. Every version claims one after its first record and before it stores anything, and none is ever deleted. So this also covers a shard that has never had a mark.
The shard then waits, and `salvage` brings it back from its log.

The log's own objects cannot count, because a new shard uploads a base before its first head. A row on shard 0 was considered, but it would not protect shard 0 itself, and the start gate cannot ask a shard.

## What is left

Claims are not used in a cluster that a `backup restore` of 1eaaa134 has begun, since that founded some shards again on purpose. Its head and its mark still count.
