# An outage ruined a Firecracker's pauses

**Found by** a model that tested cb26539d.

**How it showed.** A processor waited 40 s for a page, and a checkpoint asked for a pause. Firecracker gave up after 30 s, and could not be saved again.

**Cause.** The agent paused a VM that was waiting for the agent. [The late answer](a-stalled-firecracker-saved-old-registers.md) then puts Firecracker out of step.

**Fix.** The agent lists the unanswered reads of each memory file. Before a pause it waits for those, for as long as the Firecracker has made one, or has a thread that waits for a page. Waiting for all of them would let one fork's unreadable page stop the others' checkpoints.

**Second fix.** A processor can begin to wait in the moment between that look and the pause. Firecracker sends a signal with each request, so such a processor has one pending. If a pause has had no answer for 250 ms and that is so, the agent stops Firecracker's main thread with ptrace until the processor has answered. That thread looks for an answer before it looks at its deadline, so the pause succeeds however late.
With Firecracker 1.16.2, an outage of 40 s began once a pause was waiting for a fault. Without this fix, that checkpoint and five later ones failed. With it, they succeeded (one run each). Three earlier set-ups missed the moment, because the guest had its page by then.
`SIGSTOP` would stop the processor too, before its answer. Failing the read would kill the guest. And no request of the API takes a late answer out of the queue.

**Third fix.** The thread ran on when its tracer died, so a restart of the agent during the outage undid the second fix. The tracer is now a process of its own, which lives only for such a wait (`TestAFirecrackerIsSavedAlthoughTheServerDiesWhileAProcessorStalls`). Only the stand-in has run this.

**What is left.** If the agent may not trace Firecracker, or that process is killed too, as with its container, Firecracker can still give up. The agent then refuses it as before, and saves only the disks.

**Cost.** Each read of memory that reaches the agent takes a lock twice. A pause that meets a fault keeps the whole VM and its API waiting until the store is back.

**Tests.** `TestAFirecrackerCanBeSavedAfterACheckpointDuringAnOutage` and `TestAFirecrackerIsSavedAlthoughAProcessorStallsThroughItsPause` in `internal/agent`. `TestAFirecrackerCanBeSavedAfterAFaultThatMetItsPause` shows what is left, and is expected to fail.
