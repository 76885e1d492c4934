# `prune --dry-run` and `retention plan` listed a snapshot that had just been undeleted

- **Status:** fixed
- **Tests:** `TestDryRunsLeaveOutWhatWasJustUndeleted`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention`
- **Cost:** After its hour, such a snapshot may wait for the rule's next full pass.
- **Found by:** A model that tested cb26539d.

## How it showed

The dry run would delete the snapshot, and the real `prune` spared it.

## What caused it

Only the decision that deletes asked about undeletions.

## How it was fixed

A listing carries the [`Lifespan`](in-favour-of-trusted-a-doomed-checkpoint.md), and the selector leaves out what is spared.
