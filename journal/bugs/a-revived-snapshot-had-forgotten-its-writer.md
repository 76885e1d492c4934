# A revived snapshot had forgotten its writer

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARevivedCheckpointIsKeptFromAHostThatOverlappedItsVolume` in `internal/tenancy/retention`
- **Cost:** A reserve's reference has a value of about a hundred bytes, which earlier versions ignore. A revived checkpoint may stay until a writer begins after the next listing.
- **Found by:** A tester of the core.

## How it showed

A stale host opened a sandbox while the rightful host had it open, and both made checkpoints. The rightful host then closed it, and `prune --keep-last 1` kept both, as it should.
The rightful checkpoint was squashed while a node was down, and a forced start lost the copy. The recovery brought the original back, and the next `prune` deleted it in favour of the stale host's.

## What caused it

A writer's row says when it closed, and goes with its last snapshot on the shard. A snapshot that came back from its reserve had no such row, so its writer counted as having closed when it was published.
The same held for a checkpoint whose volume had moved to the shard that was forced.

## How it was fixed

Such a snapshot is taken for one from before the upgrade, and the search for those now goes by when its host last closed a volume. That fix of another bug covers the tester's case.
But it does not cover a volume that was still open on the shard that was forced, which has no close to show.

So the reserve also keeps a copy of the writer's row. If the row is gone when the snapshot comes back, the writer gets a new one and counts as abroad, and the next listing asks every shard how it ended.
If none remembers, it counts as having closed then. The test's case of the forgotten volume fails without that.

## Limits

A reserve that an earlier version has made has no such copy, and nor has that of a checkpoint from before writers had rows. If such a snapshot comes back, only the search protects it.
