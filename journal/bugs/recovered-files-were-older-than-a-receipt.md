# After a reboot, a volume's files could be older than an acknowledged checkpoint

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestRecoveredFilesAreNoOlderThanAnAcknowledgedCheckpoint` in `internal/agent/volume`
- **Cost:** On a volume that has ever been synced, a checkpoint with a token also syncs the disks' other writes. That was not measured.

## How it showed

The host stopped between a checkpoint's receipt and the volume's record. The repeat succeeded, but the advised rescue then made a later snapshot that lacked the writes which had not been synced.

## Cause

The receipt was durable before either the new base or those writes were.

## Fix

The overlay is flushed before a token's receipt is written. The volume may still ask for a rescue that it does not need, but that has every write. A flush that fails was [another bug](a-failed-flush-was-ignored-after-a-publish.md).
A token whose outcome the reboot has hidden is now refused with the advice to use a new one.

| Option, not built | Why it lost |
|---|---|
| Take the checkpoint as the base when its receipt is found | A receipt is also written for a checkpoint that the volume cannot build on, so that could drop the only copy of synced writes. |
