# A warning of wraparound stopped every shard

- **Status:** fixed
- **Tests:** `TestAWarningOfWraparoundStopsNoShard` in `internal/engine/postgres`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

No shard got an epoch while another database was 30 million transactions from wraparound.

## What caused it

Every warning failed a commit, because a cancelled wait for the standbys is reported only by one.

## How it was fixed

Warnings from three known functions of PostgreSQL pass. Any other still fails the commit. Failing only on `SyncRepWaitForLSN` was rejected, since a renamed function would then lose commits.
