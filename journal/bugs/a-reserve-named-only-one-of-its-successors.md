# A reserve named only one of its successors

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARecoveryRevivesOnlyWhatALostSnapshotHadSuperseded` in `internal/recoverer`
- **Cost:** While a replica lags, the reserve of a displaced snapshot takes about ten more bytes for each snapshot that is kept in its place.
- **Found by:** The tester of [the fix that introduced such reserves](a-forced-start-lost-what-a-lost-snapshot-had-superseded.md).

## How it showed

Under `--keep-last 2`, A was deleted in favour of B and C while a node was down. A forced start lost C, and A did not come back, so only one snapshot was left.

## What caused it

A reserve named the successor with the highest serial. Serials of different shards say nothing about which is lost first, and on one shard an older snapshot may be lost alone, with its parent.

## How it was fixed

A reserve names every successor on a shard that reported a lag. It lasts until every replica has them all, and the loss of any one brings the snapshot back. The tester's script failed without the fix, and passes with it.
