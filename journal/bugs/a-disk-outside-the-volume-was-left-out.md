# A disk outside the volume was left out of a VM's checkpoint

- **Bugs:** A22
- **Status:** fixed
- **Tests:** `TestADiskWhoseWritesGoElsewhereIsRefused` in `internal/agent`
- **Cost:** A QEMU with a writable disk outside its volume, even a scratch disk, can be checkpointed only with `--no-vm`.

## How it showed

QEMU ran with `snapshot=on`, so the guest's writes went to a temporary file. The confirmed checkpoint had the new memory and the old disk.

## What caused it

The agent was content if QEMU had any file of the volume open.

## How it was fixed

It asks QEMU for its block nodes. Each writable node that stores data must be a file, and must match one of QEMU's descriptors of the volume.

## What is left

Firecracker's drives are not checked one by one. It is refused only if all its open files in the mount are another volume's.
