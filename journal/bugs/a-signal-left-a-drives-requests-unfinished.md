# A signal left an Async drive's requests out of a checkpoint

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** Firecracker got `SIGSTOP` and `SIGCONT` while a checkpoint waited for a slow store. The checkpoint was confirmed, and its guest waited for eight requests for ever.

**Cause.** Before 1.19.0, a signal ends Firecracker's wait for its io_uring, and it saves the state anyway.

**Fix.** Once the state is written, the agent compares each ring's counts of submitted and collected requests, in `/proc/PID/fdinfo`. If they differ, it takes the state again in the same pause, and fails after three tries. A paused Firecracker collects nothing by itself, so the check has no race.
Counting the mount's unanswered requests would miss one that was answered just after the signal, and any on a drive outside the volume. Linux before 5.16 shows no counts, so the check [at first found nothing there](an-old-kernel-hid-a-drives-requests.md).

**Cost.** The pause includes a look at Firecracker's descriptors. An untracked VM's second try is a full snapshot.

**Test.** `TestAStateThatLacksADrivesRequestsIsTakenAgain` in `internal/agent`.
