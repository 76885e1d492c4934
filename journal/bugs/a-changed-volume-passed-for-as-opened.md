# A changed volume passed for "as opened"

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAChangedVolumeIsNotAsOpenedAtTheEndOfACheckpoint` in `volume`; `TestQEMUIsNotResumedDuringACapture` in `internal/agent`
- **Cost:** `PrepareQemu` answers `unavailable` while a checkpoint of an unchanged volume with a saved VM is being captured.
- **Found by:** a tester of the clients and connectors

## How it showed

QEMU died while its checkpoint was being uploaded, and a supervisor ran `tidemark volume qemu` until it worked. A try that came just as the checkpoint ended was let through.
The VM ran with the memory of the snapshot that had been opened, and the disk and state of the checkpoint.

## What caused it

A volume is as it was opened if it has no changes and still has its first head. A checkpoint dropped the changes, removed their files, and only then moved the head.
The same test guards Firecracker's load, the closing of a volume that does not fit, and Firecracker's first capture of only the changed pages.

## How it was fixed

The head now moves first, so one of the two signs of a change is always there.

There was a like moment at the start, which was found by reading. A capture adds its memory and state after the pause, so a volume whose disks were unchanged looked as opened until then, although its QEMU could have died.
`PrepareQemu` now refuses to resume a VM during a capture.
