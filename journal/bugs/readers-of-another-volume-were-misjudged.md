# VMs that only read another volume's files were misjudged

- **Status:** fixed, apart from [unattached VMs](a-wrong-socket-killed-an-unattached-vm.md)
- **Found by:** A tester (a model).
- **Tests:** `TestAVolumeIsNotClosedUnderAQEMUThatReadsItsDrive`, `TestAVolumeIsNotClosedUnderAVMThatOnlyMapsItsFile`, `TestAQEMUWhoseOnlyDriveIsSharedIsSavedInItsOwnVolume`
  and `TestAReaderNeitherKeepsOutAVolumesOwnVMNorGetsItKilled` in `internal/agent`
- **Cost:** A close or a suspension looks at every process if a file of the volume is open for reading, or if the volume is from an earlier server. Not measured. A suspension that is refused keeps its VM paused for 3 s.

## How it showed

1. `volume close` exited 0 under a QEMU that had the volume's file as a read-only drive or a backing file, and 1,022 of the guest's next 1,024 reads failed. So it did under a Firecracker's read-only persistent memory.
2. A QEMU, or a booted Firecracker that was not attached, could never be saved if its only drive was such a file.
3. A reader that had started first kept the volume's own Firecracker from being attached. A suspension beside a reader killed its VM, and then failed at the close.

## Cause

Two questions were mixed: who needs a volume's files, and whose VM a process runs. Each caller answered them by descriptors, in its own way, and two earlier fixes had each added a case.

## Fix

- `DescribeOtherVM` says who needs the files: any Firecracker, QEMU or user of KVM that has one open or mapped. A close asks it, and so does a suspension, before it saves and before it kills.
- `checkVMM` says whose VM it is, by the strongest sign: registration, then writing or loading, then reading. At first it accepted a process that only read a volume with no memory file, which [killed the wrong VM](a-wrong-socket-killed-an-unattached-vm.md).

## Options that were not built

- Refusing a close under any reader. A close under a program that only reads a file has always succeeded.
- A note for each reader. That is a new stored file, and would miss a descriptor that was passed to the VMM.
- Ignoring reads in `checkVMM`. A VM whose own drives are all read-only could then be saved into a sibling, by a wrong socket.
  So a VM that the agent has neither started nor attached is still refused if all that it shows is a read of another volume. The error says how to start it.

The refusal of a suspension also keeps [two VMs that read each other's volumes](mutual-readers-are-not-suspended.md) from being suspended.
