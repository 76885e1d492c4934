# A fork ran on its parent's drive

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** One of a Firecracker's two drives had an absolute path. Attach resumed a fork, whose writes landed in the parent's file and checkpoints.

**Cause.** Attach was content with one open file of the right volume. Only captures checked every drive.

**Fix.** Both call `checkOwnership`, and a VM that fails it stays paused. The checkpoint itself is not refused, because an absolute path works when the volume is opened under the same name again, and a refusal would leave a running VM with no way to be saved.
An owner who loads and resumes a VM without attaching it still gets no check before the first checkpoint.

**Cost.** Each attach that loads a VM makes one more request, and reads the process's descriptors.

**Test.** `TestAForkIsNotResumedOnItsParentsDrive` in `internal/agent`.
