# A tool hid a running Firecracker

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAToolThatReadsAVMsStateDoesNotHideItsFirecracker` in `internal/agent`

- **Cost:** While two Firecrackers that are not mere readers run on one volume, every write to a drive is synced.

## How it showed

`firecracker --describe-snapshot VOLUME/state` beside a running VM, or a second load that the agent refused. From then on the agent took the volume for one with no VM:

- A drive with the default `cache_type` was no longer synced, and a power cut lost 150 to 350 sectors that the guest took for durable.
- A schedule saved nothing, and reported nothing, while the guest wrote to no disk.
- `volume suspend` of a VM with no drive exited 0 with the old head, and closed the volume.

## Cause

One note named the last process that passed for a Firecracker and had opened a file. Once that had exited, no Firecracker seemed to run.

## Fix

The note has each such process that still runs, so a newcomer hides nobody. Of those that only read, it keeps the last, since thousands of VMs may share one read-only drive.
Keeping the first living process was not built: a VM that shares a drive would then hide the volume's own. The note of an earlier server reads as a list of one.

A tester found that a VM which had once read a volume's kernel then stayed in the note for life, and made that volume's suspension fail. A reader with no open file now leaves the note when another Firecracker enters it.
