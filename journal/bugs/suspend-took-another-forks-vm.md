# Suspend saved and killed another fork's VM

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** Two forks had no disk in their volumes. Suspending one with the other's socket made the wrong memory its head, and killed the wrong VM.

**Cause.** The agent knew a VMM only by its open disks, and forks map one memory file.

**Fix.** `checkVMM` compares the process at the socket with the volume's own: the attached Firecracker, whose ID and start time are now noted, or whoever listens on the prepared QEMU's socket. Captures, suspensions and loads all ask it first. If the volume has neither, the process must have the volume's disks, or be no other volume's VMM.
The note of the last Firecracker that opened a file was not enough, since any Firecracker that reads a kernel there replaces it.
A QEMU that was started without `volume qemu` and has no disk in any volume is known to nobody, so a volume with no known VMM still takes the caller's word for it.

**Cost.** None.

**Test.** `TestTheFirecrackerOfAForkWithoutDisksIsNotTakenForItsSiblings` and `TestTheQEMUOfAForkWithoutDisksIsNotTakenForItsSiblings` in `internal/agent`.
