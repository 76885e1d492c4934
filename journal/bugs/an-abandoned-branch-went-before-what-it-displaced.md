# A snapshot stayed for good if its deletion failed and its successor was abandoned

- **Status:** fixed
- **Tests:** `TestPassesOverChangesDeleteWhatFullPassesDo` in `internal/tenancy/retention`
- **Cost:** A group's abandoned branches wait while the deletion of a displaced snapshot of that group fails.
- **Found by:** A model that read cb26539d.

## How it showed

The test allowed a round with faults to leave more snapshots, and then skipped the rest of that seed. Without that allowance, 3 of 1,000 seeds failed.

## What caused it

A pass went on to delete an abandoned snapshot after it had failed to delete one that this displaces. Nothing made the older one due again.

## How it was fixed

After a failed call, the pass leaves that group's abandoned snapshots to the next. The allowance is gone, and all 1,000 seeds pass.
