# A reserve outlived its copy's tombstone

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACopysFateIsKnownOnceItsTombstoneHasGone` in `internal/recoverer`
- **Cost:** None.
- **Found by:** A tester of the core.

## How it showed

While one node of three was down, a snapshot was squashed and its copy deleted. The node returned after more than the window of tokens. The original's layer then stayed in the bucket until somebody took another backup.

## What caused it

A reserve does not end while a replica lags. By the time that none did, the copy's tombstone was gone, and a snapshot that a shard does not know did not count as deleted.

## How it was fixed

A snapshot with no row counts as deleted if the shard's history has issued its serial, as it already did in a recovery. If it was squashed in turn, its own reserve names the next copy.
The test and the tester's script failed without the fix, and pass with it.
