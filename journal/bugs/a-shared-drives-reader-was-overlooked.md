# The reader of a shared drive was overlooked, or taken for the volume's VM

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAVolumeIsNotClosedUnderAVMThatSharesItsDrive` and `TestAVMThatSharesAVolumesDriveIsNotTakenForItsOwn` in `internal/agent`

- **Cost:** Closing a volume whose files a Firecracker has only read looks at every process.

Two VMs shared a read-only drive. Once the later one had ended, its volume could be closed, and the other guest got `EIO` on every read. The agent notes only the last reader. If there has been one, a close now asks all Firecrackers for their open files.

Given the socket of such a VM, a checkpoint of the drive's volume saved that VM, and a suspension killed it. A read-only descriptor counted as proof of whose VM it is. It now does so only if the process is not registered with another volume, and writes to none.
