# `why` did not name a holder that shard 0 had forgotten

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAHolderThatShardZeroHasForgottenIsStillNamed` in `internal/shard`
- **Cost:** None.

## How it showed
The audit's `TestForcedStart` and `TestForcedStartOfSomeShards` each found two holds for which `why` named no holder.

## What caused it
Those holders had registered in commits that a forced start of shard 0 had lost, and pinned again soon after the recovery. Shard 0 recalls such a holder only at the next reconciliation, and had no row for it until then.

## How it was fixed
Shard 0 answers with the ID under which it will recall the holder, and with no host.
