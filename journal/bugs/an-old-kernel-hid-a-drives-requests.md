# An old kernel hid an Async drive's unfinished requests

**Found by** the model that wrote [the first fix](a-signal-left-a-drives-requests-unfinished.md), by reading.

**How it showed.** Given the fields that Linux 5.10 prints for a ring, the check passed a real ring that had an uncollected request.

**Cause.** Linux prints no counts before 5.16. The check compared two empty strings, and so took silence for "none".

**Fix.** Where the counts are missing, the agent copies the ring's descriptor, maps the ring, and reads them there. It learns their offsets from a ring of its own. If any of that fails, it refuses the checkpoint.

**Other options.** Refusing every `Async` drive on such kernels is as safe, but a saved VM keeps its engine, and could never have been saved again. Fixed offsets would be a guess, since the kernel promises no layout.

**Cost.** Before 5.16, the pause includes making one ring for each `Async` drive. An agent that may not use io_uring refuses such a VM there, even under Firecracker 1.19.0.

**Not checked.** No kernel before 6.1 was at hand. The tests give a new kernel's ring an old kernel's fields.

**Tests.** `TestAnUncollectedRequestShowsWhereTheKernelPrintsNoCounts` and `TestARingWhoseCountsCannotBeReadIsNotTakenForDrained` in `internal/agent/firecracker`.
