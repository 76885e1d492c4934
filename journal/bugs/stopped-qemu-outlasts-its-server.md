# A stopped QEMU outlasts the server that knew why

- **Status:** fixed in 0.4; see the last section
- **Found by:** A tester (a model).
- **Tests:** `TestAnotherVolumesCheckpointResumesAQEMUThatStoppedUnderTheLastServer` in `internal/agent`, marked as expected to fail

This is what is left of [a QEMU that stayed stopped](a-qemu-stayed-stopped-after-a-restart.md). A full disk stops a QEMU in `io-error`, and the server is replaced before any checkpoint has made room.
The new server cannot tell that VM from one that has had its `--last` checkpoint, so only a checkpoint of its own volume resumes it. Nothing is lost.
With a restart every few seconds on a disk of 56 MiB, it showed in one of two runs after that fix.

The fix is a note, written before each capture, that says whether it is the last. That is a new stored file, and was too late for this release.

| Option without a new file | Why not |
|---|---|
| Resume it anyway | A VM that has moved would run in two places. |
| Resume it if the volume has changed since its checkpoint | Any process can change a volume, and a refused write changes nothing. |
| Ask the checkpoint's receipt | It does not keep `--last`. |

## In 0.4

The VM's record says whether its latest capture was the last. See [the VM's record](../the-vms-record.md).
