# A wrong socket saved and killed an unattached VM

- **Status:** fixed in 0.4; see the last section
- **Found by:** A tester (a model).
- **Tests:** `TestAnUnattachedVMThatOnlyReadsAnotherVolumeIsNotTakenForAVolumesOwn` in `internal/agent`. `TestAnUnattachedFirecrackerWhoseOnlyDriveIsSharedIsSaved`
  and `TestAnUnattachedVMWithNoDriveIsNotTakenForAVolumesOwn` are marked as expected to fail.
- **Cost:** A VM that the agent has neither started nor attached, and that only reads other volumes, cannot be saved.

## How it showed

Two Firecrackers had booted, unattached, in the volumes `x` and `y`. The only drive of each was a read-only file of a third volume.
`volume suspend x` with the socket of `y` exited 0. It saved the VM of `y` as a snapshot of `x`, killed it, and closed `x` under its own VM. After a checkpoint with that socket, neither VM could be saved with its own.

## Cause

[The fix for readers](readers-of-another-volume-were-misjudged.md) let such a VM be saved: `checkUnclaimed` ignored reads of a volume that had no memory file, or had a VM of its own.
But the two VMs have the same files open, so whatever accepts the right socket by its files accepts the wrong one.

## Fix

`checkUnclaimed` again refuses a VMM that nothing ties to the volume if it reads any other volume's files. The error says to start it with `volume qemu` or `volume firecracker`, and a VM that was started so is saved.
The refusal also meets the right socket. It is the lesser harm: the VM runs on, and the first checkpoint shows the mistake.

## What stays open

1. Such an unattached VM cannot be saved, even with its own socket.
2. An unattached VM with no drive shows nothing at all, so a wrong socket is accepted, as it was before the fix for readers.

| Option, not built | Why not |
|---|---|
| Refuse every VMM that nothing ties to the volume | A VM with no drive could not be saved with its own socket, which has always worked. |
| Go by the process's working directory | Only relative paths need that to be the volume, and these VMs have none. One that was started in the wrong directory would be killed. |

## In 0.4

The agent refuses a VMM that nothing ties to the volume, and `volume attach` takes the user's word for a running one. That closes both cases. See [the VM's record](../the-vms-record.md).
