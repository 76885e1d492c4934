# The example scheduler kept and discarded the wrong volumes

- **Status:** fixed
- **Found by:** A tester (a model), in the fixes for [a salvage](the-example-scheduler-discarded-what-a-salvage-forgot.md) and [a reboot](the-example-scheduler-ran-a-dead-volume.md).
- **Tests:** `TestASweepKeepsTheSyncedWritesOfAForgottenSandboxAfterAReboot`, `TestASweepClosesAVolumeThatARebootEmptiedDuringACheckpoint`, `TestADeposedVolumeWhoseCheckpointWasPrunedHoldsUpNoSandbox` and `TestADrainLeavesNoSyncedWritesBehind` in `internal/agent`
- **Cost:** The recovered volume of a purged sandbox with no checkpoint must be closed by hand. A move lists its target's volumes once more.

## How it showed

- After a salvage and a reboot, `sweep` discarded the synced writes of a forgotten sandbox that had no checkpoint.
- After a reboot during a checkpoint, `run` and `sweep` failed for good with `invalid_argument`.
- With no salvage, they failed for good if an absent host's last checkpoint had been pruned over an hour before. `run` first stopped the sandbox on its other host.
- `drain` exited 0, and left the only copy of synced writes on the host.

## Cause

The scheduler looked for signs of a salvage in a volume's error. A reboot's error hid the sign, and a deposed writer's refused checkpoint passed for one. A volume whose checkpoint has an unknown outcome names no snapshot.
The volume was looked at only in the open, and never by `drain` on the host that it emptied.

## Fix

One function, `_is_given_up`, decides for all commands, and it needs a reason to discard. A reboot has emptied the volume, or the sandbox is not behind the volume and the catalog still has the volume's layers, grant or last checkpoint.
A move asks that of its target before it stops anything. `drain` ends with a `sweep`, which saves a recovered volume or fails.

The function reads the text of the agent's error, since a listing has no field for its cause. [Two cases stay open](the-example-scheduler-cannot-tell-a-deletion-from-a-salvage.md).

## That sweep was a loss

The next tester drained a running host that had been fenced by mistake. The sweep discarded its synced writes and the drain exited 0, in 4 of 4 runs. It did so too just after a salvage. The drain had kept those volumes before.
A first mend retired only what an earlier boot had left. Another tester showed that this still discarded the recovered volume of a sandbox in the trash, and a damaged volume after a salvage.
A drain now retires only what it can rescue, or what a reboot has emptied. It closes the others without discarding, and fails if they have unsaved writes.
The tests are `TestADrainDiscardsNoWritesOfADeposedVolume` and `TestADrainKeepsTheSyncedWritesOfASandboxInTheTrash`. The damaged volume has only the tester's script.
