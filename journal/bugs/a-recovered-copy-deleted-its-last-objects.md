# After `recover` from a live copy of the bucket, a snapshot's last objects were deleted as orphans

- **Status:** fixed
- **Tests:** `TestACopyThatLacksALayerKeepsTheOrphansOfEveryShard` in `test`
- **Cost:** An orphan object from before a cold start stays until every shard's leader has scanned the bucket, and no layer is missing.
- **Found by:** A model that tested cb26539d.

## How it showed

`layers/` was copied first and `tidemark/` last, with a squash between. After a recovery from that copy, the original's objects were deleted, in 2 of 2 runs with 12 shards.

## The cause

The rows had the squashed snapshot, and the bucket the original's objects. The missing layer paused only its own shard, and another took those objects for orphans.

## The fix

A shard adopts an orphan from before its last cold start only if every shard says that it has compared all its layers with the bucket, and lacks none. Silence counts as no. The guide now says to pause the collector during a copy, and to restore with `salvage --to`.

## Other options, and limits

- Pausing every recovery until an operator resumes would burden those that lose nothing.
- A finished scan is remembered only by its leader. That needs no stored field, and a new leader only delays orphans. `fsck` counts as a scan.
- An original that is garbage in the copied rows, and not yet deleted, is still collected. That takes a copy whose logs are read in just that time, or a hold on the original. The guide's steps cover it.
