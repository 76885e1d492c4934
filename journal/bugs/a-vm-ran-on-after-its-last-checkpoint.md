# A VM ran on after its last checkpoint

- **Bugs:** A17
- **Status:** fixed
- **Tests:** `TestAnInterruptedPauseIsNotTakenForTheOwners`, `TestAVMDoesNotRunAfterItsLastCheckpoint`, `TestAFirecrackerThatIsResumedDuringItsCaptureIsRefused` in `internal/agent`
- **Cost:** `--last` is refused for a VM that is running.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The owner's `stop` arrived while a periodic checkpoint had the VM stopped. That checkpoint then resumed the VM, which went on working after its `--last` checkpoint.

## What caused it

QEMU gives no sign of a `stop` for a VM that is stopped already.

## How it was fixed

A last checkpoint is refused unless the VM is paused, for both VMMs, so the owner learns that it must pause the VM again.

## Review

A second engineer killed the server during a pause, and kept the next one from QEMU's monitor. The last checkpoint took that pause for the owner's, and the VM was resumed afterwards. A capture now ends such a pause first, as it always did for Firecracker.
