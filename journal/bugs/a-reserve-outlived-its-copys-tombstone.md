# A reserve outlived its copy's tombstone

- **Bugs:** reserve-outlives-tombstone
- **Status:** fixed
- **Tests:** `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard`
- **Cost:** After an upgrade, nothing is condemned until every shard has a base.
- **Found by:** A tester of the core.

## How it showed

While one node of three was down, a snapshot was squashed and its copy deleted. The node returned after more than the window of tokens. The original's layer then stayed in the bucket until somebody took another backup.

## What caused it

A reserve does not end while a replica lags. By the time that none did, the copy's tombstone was gone, and a snapshot that a shard does not know did not count as deleted.

## What was tried, and what is left

A snapshot with no row was counted as deleted if the shard's history had issued its serial. That ended the leak, but **it could lose data, and was undone.** In seed 1243 of `TestBackups` in `lab/sim`, a squash's deletion stalled
for longer than the window. Its copy had been squashed in turn meanwhile, and was forgotten. The reserve then ended, although the newest backup needed it. That seed passes again.

A copy that is still in reserve itself does name the next one. Not tried: a reserve could note that it has seen its copy's tombstone while it waits for the replica.

## How it was fixed in the end

The bucket's log made the mechanism needless, and [it was deleted](../no-more-reserves.md). A recovery now has the copy itself, with its names.
