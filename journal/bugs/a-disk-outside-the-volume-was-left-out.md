# A disk outside the volume was left out of a VM's checkpoint

- **Bugs:** A22
- **Status:** fixed
- **Tests:** `TestADiskWhoseWritesGoElsewhereIsRefused`, `TestAFirecrackerWithADriveOutsideItsVolumeIsRefused`, `TestAFirecrackerWhoseDrivesCannotBeCheckedIsRefused`, `TestALinkOutOfTheVolumeDoesNotPassForAnotherOpenFile` in `internal/agent`, `TestADiskOutsideDoesNotPassForItsNamesake` in `internal/agent/vmm`
- **Cost:** A VM with a writable disk outside its volume, even a scratch disk, can be checkpointed only without its memory, and so can a Firecracker that is hidden from the agent.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

QEMU ran with `snapshot=on`, so the guest's writes went to a temporary file. The confirmed checkpoint had the new memory and the old disk.

## What caused it

The agent was content if QEMU had any file of the volume open.

## How it was fixed

It asks QEMU for its block nodes. Each writable node that stores data must be a file, and must match one of QEMU's descriptors of the volume that no other node has matched. Firecracker's drives, from `GET /vm/config`, are checked in the same way.

A Firecracker is refused if its process is hidden from the agent, or if it will not list its drives.

A link to a file outside could still pass for a file of the volume that the VMM had open for another purpose. So the agent also follows each path as the VMM would, up to its own mount. A path that leads nowhere is accepted under another file's name only if the VMM can write to no file outside.

## Limits

`GET /vm/config` was run only against the stand-in. The check guards against slips, and not against an owner who replaces links to mislead it.

## Review

A second engineer gave QEMU a link called `disk` that led outside the volume, and gave Firecracker a drive outside it. Both checkpoints were confirmed, and both are now refused.

Another read how paths are followed for a jail, a bound file and a link, and found no fault. Firecracker opens its log for reading and writing, so one with a log is refused if a drive's link has since been removed.
