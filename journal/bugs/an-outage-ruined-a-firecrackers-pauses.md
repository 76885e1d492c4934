# An outage ruined a Firecracker's pauses

**Found by** a model that tested cb26539d.

**How it showed.** A processor waited 40 s for a page, and a checkpoint asked for a pause. Firecracker gave up after 30 s, and could not be saved again.

**Cause.** The agent paused a VM that was waiting for the agent. [The late answer](a-stalled-firecracker-saved-old-registers.md) then puts Firecracker out of step.

**Fix.** The agent lists the unanswered reads of each memory file. Before a pause it waits for those, for as long as the Firecracker has made one, or has a thread that waits for a page. Waiting for all of them would let one fork's unreadable page stop the others' checkpoints.

**What is left.** A processor can begin to wait in the moment between that look and the pause. If that wait lasts 30 s, the agent refuses the Firecracker as before, and saves only the disks.

**Cost.** Each read of memory that reaches the agent takes a lock twice.

**Tests.** `TestAFirecrackerCanBeSavedAfterACheckpointDuringAnOutage` in `internal/agent`. `TestAFirecrackerCanBeSavedAfterAFaultThatMetItsPause` shows what is left, and is expected to fail.
