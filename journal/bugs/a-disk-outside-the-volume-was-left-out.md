# A disk outside the volume was left out of a VM's checkpoint

- **Bugs:** A22
- **Status:** fixed
- **Tests:** `TestADiskWhoseWritesGoElsewhereIsRefused`, `TestAFirecrackerWithADriveOutsideItsVolumeIsRefused` in `internal/agent`, `TestADiskOutsideDoesNotPassForItsNamesake` in `internal/agent/vmm`
- **Cost:** A VM with a writable disk outside its volume, even a scratch disk, can be checkpointed only with `--no-vm`.

## How it showed

QEMU ran with `snapshot=on`, so the guest's writes went to a temporary file. The confirmed checkpoint had the new memory and the old disk.

## What caused it

The agent was content if QEMU had any file of the volume open.

## How it was fixed

It asks QEMU for its block nodes. Each writable node that stores data must be a file, and must match one of QEMU's descriptors of the volume that no other node has matched. Firecracker's drives, from `GET /vm/config`, are checked in the same way.

## What is left

A Firecracker's drives are not checked if its process is hidden from the agent, or if it refuses that call, which was run only against the stand-in. A link to a file outside the volume still passes if the VMM has a file of the volume open for reading and writing that is none of its disks.

## Review

A second engineer gave QEMU a link called `disk` that led outside the volume, and gave Firecracker a drive outside it. Both checkpoints were confirmed, and both are now refused.
