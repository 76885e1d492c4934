# After `recover` from a live copy of the bucket, a snapshot's last objects were deleted as orphans

- **Bugs:** recovered-live-copy
- **Status:** open
- **Tests:** `TestACopyThatLacksALayerKeepsTheOrphansOfEveryShard` in `test`
- **Cost:** A loss, if the collector ran while the bucket was copied.
- **Found by:** A model that tested cb26539d.

## How it showed

`layers/` was copied first and `tidemark/` last, with a squash between. After a recovery from that copy, the original's objects were deleted, in 2 of 2 runs with 12 shards.

## The cause

The rows had the squashed snapshot, and the bucket the original's objects. The missing layer paused only its own shard, and another took those objects for orphans.

## What was tried

A shard adopted an orphan from before its last cold start only once every shard had scanned the bucket, and lacked no layer. The test then passed, but the case that first showed the bug still lost objects.
The cause of that was not found. The copied rows may have had the original as garbage or as condemned, which that rule does not cover. So the change was left out.

The next thing to try is to stop all deletion after a load, until every shard has scanned. The guide now says to pause the collector during a copy, and to restore with `salvage --to`.
