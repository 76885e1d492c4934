# A QEMU stayed stopped after a restart of the server

- **Status:** fixed, but [not for a VM that had stopped before the restart](stopped-qemu-outlasts-its-server.md)
- **Found by:** A tester (a model).
- **Tests:** `TestAnotherVolumesCheckpointResumesAQEMUThatHasRunSinceItMayHaveLeft`, `TestAnotherProcesssRefusedWriteResumesNoQEMUAfterItsLast` in `internal/agent`
- **Cost:** A write that is refused for lack of room reads a file in `/proc`.

## How it showed

Three real VMs shared an ext4 state disk of 56 MiB, while the server was killed and the store failed. In 4 of 7 runs a guest was silent for 40 s. It was a QEMU in `io-error`, although its neighbours' checkpoints went on.

## Cause

A VM must stay stopped after its `--last` checkpoint, so [neighbours do not resume one that may be leaving](an-offload-took-the-guests-room.md). A new server assumed that of every VM, until its next checkpoint.
So did a server that had refused a `--last`, or whose suspension had failed.

The tester also saw `io-error` just after the VM's own checkpoint. The script asked at once, and the agent resumes in the background. That was not seen again.
Some silences came from [a disk that was full for good](captures-overshoot-the-floor.md).

## Fix

A stopped QEMU writes nothing. So if QEMU itself has been refused a write since the latest capture ended, or since the server began, its VM has run and is not leaving.
The volume remembers which process was refused last. Another process's refusal proves nothing. As before, only `io-error` is ever resumed, and never `paused`.

By reading, the second try after a VM's own checkpoint could resume it after a `--last` that came within that second. That try now obeys the same rule as a neighbour's. No test shows this.

| Option, not built | Why not |
|---|---|
| Resume whenever there is room | QEMU ignores `stop` in `io-error`. An owner who has made room, and stopped the VM for its last checkpoint, would find it running. |
| A new server asks each QEMU whether it runs | The write that was waiting for the last server is refused before QEMU answers. |
