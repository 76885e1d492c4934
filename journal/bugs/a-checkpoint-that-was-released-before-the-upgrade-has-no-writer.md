# A checkpoint that was released before the upgrade has no writer

- **Bugs:** released-before-upgrade
- **Status:** open
- **Tests:** `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen` in `internal/tenancy/retention`
- **Cost:** Loss: an unfenced stale host displaces an open volume's earlier checkpoint from before the upgrade, once all its later ones have been deleted.
- **Found by:** the second reviewer of the fix for a stale host that displaced an open volume

## How it showed

A volume confirms X and then a later checkpoint, both before the nodes' upgrade. Somebody deletes all those after X. A stale host opens the sandbox again, and `--keep-last` deletes X, although the volume is open.
By reading, the same goes for the copy of a last checkpoint of format 8, if the volume makes its next one in the middle of that squash.

## What caused it

The earlier version recorded nothing when the volume released its hold on X. Only the later snapshots show that the volume is open.

## What was tried, and what is left

[A hold that is released after the upgrade](a-release-can-be-taken-for-a-close.md) now leads to the volume's next one.

If the volume has merged its chain, and the later checkpoints were deleted before the upgrade, no fix is possible. The rows are then those of a host that has closed the sandbox and uploaded for another, and there X must go.
Not tried: in the other cases, the deletion of a later checkpoint could hand its writer on to the earlier ones.
