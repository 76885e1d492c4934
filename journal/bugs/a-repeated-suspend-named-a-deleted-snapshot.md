# A repeated suspend named a deleted snapshot, and closed the only copy

- **Status:** fixed
- **Tests:** `TestARepeatedSuspensionSavesAgainWhatHasBeenDeleted` and `TestARepeatedSuspensionSavesAKilledVMAgain` in `internal/agent`
- **Cost:** One more read of the catalog for each suspension. Its repeat waits while the catalog is down.
- **Found by:** A model that tested cb26539d.

## How it showed

A suspension saved its volume, and could not close it, because a file was open. Its caller deleted the failed call's snapshot. The repeat exited 0 with that ID, and closed the volume.

## What caused it

The agent kept a note of the snapshot, and never asked the catalog about it.

## How it was fixed

Every suspension confirms its snapshot just before the volume stops. If an earlier try's snapshot is gone, the repeat saves again. The VMM has been killed by then, so it takes the files as they are, after checking that they have not changed since the capture. Once the volume is closed, a repeat gets `snapshot_deleted`. [Receipts](../receipts.md) has the design.
