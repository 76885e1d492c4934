# A booted Firecracker's checkpoint had an earlier VM's memory

- **Bugs:** A10
- **Status:** fixed
- **Tests:** `TestABootedFirecrackerGetsNoMemoryOfAnEarlierVM`, `TestFirecracker` in `internal/agent`
- **Cost:** Each checkpoint of a VM that has booted is a full snapshot, and so is the one after an interrupted capture or an upgrade; that pauses the VM for longer.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A Firecracker booted from a `--no-vm` snapshot, or on a volume that another had used. Its checkpoint had the earlier VM's pages wherever it had written none itself.

## What caused it

The agent laid every diff on whatever the memory file had, but a VM that boots begins with zeros.

## How it was fixed

A note names the process whose last snapshot the volume has. The agent takes a diff only from a VM that maps the volume's memory, and only if the note names it or that memory is unchanged. Otherwise it takes a full snapshot. The note is cleared before each snapshot, and written once that has arrived.

## Limits

This was run only against the stand-in for Firecracker.

## Review

A second engineer loaded a Firecracker from outside its volume, wrote to `memory.diff` between two checkpoints, and booted QEMU after a Firecracker. All three gave [a checkpoint with the wrong memory](a-capture-trusted-memory-that-was-not-its-vms.md), and are fixed.
