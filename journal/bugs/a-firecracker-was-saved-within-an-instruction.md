# A Firecracker was saved in the middle of an instruction

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** A guest that loops bytes through its serial port missed one after 14 and 28 of 60 moves.

**Cause.** KVM finishes an access to a port only when it is entered again. Before 1.19.0, Firecracker can pause without doing that, so the device has seen an access that the resumed guest repeats.

**Fix.** After a pause, the agent reads from each processor's `kvm_run` page why it last left KVM. If that was a port, other than the serial port's status, it resumes the VM and pauses it again. The same guest then missed no byte in 60 moves. The agent may not undo the owner's pause, so it refuses that checkpoint.
Entering KVM for Firecracker through ptrace would serve the owner's pause too. It was not built, because a string instruction could then ask for another access, which nobody would answer, and that would harm the running VM.

**Cost.** The pause includes a read of Firecracker's mappings. Before 1.19.0, a VM that its owner has paused in such an access must be resumed before it can be saved.

**Test.** `TestAFirecrackerIsSavedOnlyBetweenInstructions` in `internal/agent`.
