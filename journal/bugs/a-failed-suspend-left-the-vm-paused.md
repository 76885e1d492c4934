# A suspend that failed after a reload left the VM paused

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** The agent was reloaded while a suspend waited for the store. The repeated call failed, and the VM stayed paused.

**Cause.** Only a local variable said who had paused the VM, so the next server took the pause for the owner's.

**Fix.** A suspension notes its pause, with the process, before it makes it. Whichever try ends without a kill resumes that process. If no repeat comes, the next server does so after 30 s. Doing it at once would let every VM run for a moment at a reload.

**Cost.** None.

**Test.** `TestAFailedSuspensionUndoesOnlyItsOwnPauseAfterARestart` in `internal/agent`.
