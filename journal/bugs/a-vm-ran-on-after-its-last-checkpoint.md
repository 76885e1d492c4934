# A VM ran on after its last checkpoint

- **Bugs:** A17
- **Status:** fixed
- **Tests:** `TestAVMDoesNotRunAfterItsLastCheckpoint`, `TestAFirecrackerThatIsResumedDuringItsCaptureIsRefused` in `internal/agent`
- **Cost:** `--last` is refused for a VM that is running.

## How it showed

The owner's `stop` arrived while a periodic checkpoint had the VM stopped. That checkpoint then resumed the VM, which went on working after its `--last` checkpoint.

## What caused it

QEMU gives no sign of a `stop` for a VM that is stopped already.

## How it was fixed

A last checkpoint is refused unless the VM is paused, for both VMMs, so the owner learns that it must pause the VM again.
