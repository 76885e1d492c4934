# After `recover` from a live copy of the bucket, a snapshot's last objects were deleted as orphans

- **Bugs:** recovered-live-copy
- **Status:** fixed
- **Tests:** `TestACopyThatLacksALayerKeepsTheOrphansOfEveryShard` in `test`
- **Cost:** After `recover`, deletion and retention wait for one listing of all layers, and for every shard to be up. `status` shows that pause.
- **Found by:** A model that tested cb26539d.

## How it showed

`layers/` was copied first and `tidemark/` last, with a squash between. After a recovery from that copy, the original's objects were deleted, in 2 of 2 runs with 12 shards.

## The cause

The rows had the squashed snapshot, and the bucket the original's objects. The missing layer paused only its own shard, and another took those objects for orphans.

## What was tried

A shard adopted an orphan from before its last cold start only once every shard had scanned the bucket, and lacked no layer. The test then passed, but the case that first showed the bug still lost objects.
The cause of that was not found. The copied rows may have had the original as garbage or as condemned, which that rule does not cover. So the change was left out.

## The fix

A recovered shard pauses all deletion, so it makes no difference whether the rows have the original as an orphan, as garbage or as condemned. The log is not trimmed either, so `salvage --to` can still bring the original back.
The shard scans the bucket at full speed. The pause ends by itself once every shard has scanned and has no alarm (G24).

The leader knows of a recovery by the 1,024 groups that its claim skips. PostgreSQL's recovery now skips them too. Two other signs were considered, and not built:

- Any cold start. Each restart of one shard would then stop its deletion until all others are up.
- A row that the loader writes. Replicas that an earlier version has loaded would lack it, and so differ from the others.

## What is left

A copy whose disks are as new as its heads starts without `recover`, and does not pause. A new leader begins the scan again.
