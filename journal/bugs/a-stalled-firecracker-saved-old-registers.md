# After a stall, Firecracker's checkpoints had an earlier one's registers

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** A processor's thread was stalled through two checkpoints, as by a page that waits for the store. Four more failed. The fifth was confirmed, with the registers of the fourth.

**Cause.** Firecracker waits 30 s for a processor's answer, and leaves a late one in its queue. Each later request then reads an earlier request's answer. With three left over, a pause, a snapshot and a resume each get the right kind of answer, from the checkpoint before.

**Fix.** The agent notes a Firecracker that has refused a pause or a resume, and never captures that process again. Each request adds one answer and takes at most one, so the API cannot empty the queue.

**Cost.** Such a VM runs on, but only its disks can be saved.

**Test.** `TestAFirecrackerWhoseProcessorsAnsweredLateIsNotSavedAgain` in `internal/agent`.
