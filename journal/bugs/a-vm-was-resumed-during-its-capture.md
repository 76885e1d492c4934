# A VM that was resumed during its capture was torn

- **Bugs:** A3
- **Status:** fixed
- **Tests:** `TestAVMThatIsResumedDuringItsCaptureIsNotTorn`, `TestAFirecrackerThatIsResumedDuringItsCaptureIsRefused` in `internal/agent`
- **Cost:** QEMU's pause takes two more commands, and a Firecracker's checkpoint fails if any process overwrites a file of the volume just before the freeze.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The owner resumed its QEMU through another monitor before the checkpoint had returned. The confirmed snapshot's memory was of another moment than its registers.

## What caused it

The agent stopped the VM, or found it paused, and assumed that it stayed so.

## How it was fixed

The monitor counts QEMU's `RESUME` and `RESET` events, and the capture fails if there was one before the freeze had ended. Firecracker has no events, and saves its memory in one call. There the capture fails if a file was changed in place between the sync of that memory and the freeze.

## Review

A second engineer had the stand-in for Firecracker store through a shared mapping after it had saved its memory, as a guest with persistent memory would. That was confirmed, so the capture now writes dirty pages back first, and counts each later writeback as a change. QEMU's side was only read.
