# A shared read-only drive kept a VM from being saved

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAVMMayShareAReadOnlyFileOfAnotherVolume` in `internal/agent`

- **Cost:** None.

A Firecracker's only drive was a read-only file of another volume. Each checkpoint and suspension was refused, because the process "has the disks of another volume". Only writable drives must be in the VM's volume.

The check of a VMM's identity counted read-only descriptors, and came before the question of which VMM is attached. Such descriptors now refuse only a process that is not known to be the volume's own.
