# A reboot dropped work whose checkpoint was gone

- **Status:** fixed
- **Test:** `TestARebootKeepsWorkWhoseCheckpointIsGone` in `internal/agent`
- **Cost:** After a reboot, the agent reads the catalog once for each plain volume with saved work, for up to 20 s in all. A volume whose checkpoint is gone then needs a checkpoint or `--discard`.
- **Found by:** A model that reviewed the fixes to [close](a-close-dropped-work-whose-checkpoint-was-gone.md) and to [synced writes](a-reboot-dropped-synced-writes.md).

## How it showed

A program synced a write and took a checkpoint, which was then deleted. `close` refused the volume as unsaved.
The host rebooted, and the agent dropped the volume with no error, although only its hold kept the write.

## What caused it

Adoption looked only at the overlay, which a checkpoint empties. It was the one way to end a volume that did not ask the catalog.

## How it was fixed

Adoption asks as a close does, through `confirmWork`. Unless the catalog confirms the checkpoint, the volume is recovered like one with synced writes.
That choice is written to its record. A later server of the same boot does not ask once it has a volume to serve, so no VM waits for the answer.

Another option was to recover every volume, and close the saved ones in the background. It was not built, because their names would be taken for a while after every reboot.

## Where it ends

If the disk is too full for the record, the agent logs a warning, and a later server of that boot may drop the volume.
A checkpoint that still exists at the reboot counts as saved even if it will expire, as it does for a close.
