# A capture ignored QEMU's failed flush

- **Bugs:** A25
- **Status:** fixed
- **Tests:** `TestACaptureFailsIfQEMUCannotFlushItsDisk` in `internal/agent`
- **Cost:** A VM's checkpoint fails if any request to its volume fails during the capture.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The state directory's disk was full for a moment during a capture. The confirmed snapshot had the VM, and its qcow2 disk lacked a write that had succeeded.

## What caused it

QEMU keeps qcow2's tables in its own memory. Neither `stop` nor `xen-save-devices-state` reports that flushing them failed.

## How it was fixed

The file system counts each volume's failed requests. A capture of QEMU or of Firecracker is refused if the count changes between its start and its freeze. Saving the devices flushes again, so the next capture has the tables.

## Review

A second engineer read which failures are counted, and found none that a living VMM could miss. No new case was run.
