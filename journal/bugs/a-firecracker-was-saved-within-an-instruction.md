# A Firecracker was saved in the middle of an instruction

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** A guest that loops bytes through its serial port missed one after 14 and 28 of 60 moves.

**Cause.** KVM finishes an access to a port only when it is entered again. Before 1.19.0, Firecracker can pause without doing that, so the device has seen an access that the resumed guest repeats.

**Fix.** After a pause, the agent reads from each processor's `kvm_run` page why it last left KVM. If that was a port, other than the serial port's status, it resumes the VM and pauses it again. The same guest then missed no byte in 60 moves. The agent may not undo the owner's pause, so it refuses that checkpoint.
Entering KVM for Firecracker through ptrace would serve the owner's pause too. It was not built, because a string instruction could then ask for another access, which nobody would answer, and that would harm the running VM.

**Cost.** The pause includes a read of Firecracker's mappings. Before 1.19.0, a VM that its owner has paused in such an access must be resumed before it can be saved.

**The owner's pause.** `TestFirecrackerMainJob` in `lab/realvm` then failed one of two runs. It pauses as soon as it has read the guest's reply. In three runs of 400 such pauses on busy cores, 1, 55 and 92 came within the write of the reply's last byte.
Accepting a write to the console was considered. With cb26539d, which accepts it, none of 4 resumed guests repeated the byte, but that host's KVM was PVM. By the kernel's source, `kvm_fast_pio_out` leaves the instruction unfinished, so other hosts would repeat it, and `kvm_run` does not tell the two apart.
So the refusal stays, and the test now does what the guide says: it resumes the VM and tries again. `suspend` does that by itself for a VM that runs.
`TestFirecrackerUnderStress` also pauses just after a reply, and failed once with this refusal. It now [tries again in the same way](../replaced-tests.md#after-a-pause-within-an-instruction-was-refused).

**Test.** `TestAFirecrackerIsSavedOnlyBetweenInstructions` in `internal/agent`.
