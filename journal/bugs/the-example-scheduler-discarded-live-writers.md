# The example scheduler discarded live writers

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestASweepLeavesTheSandboxesThatItsKeyCannotRead` and `TestAnOvertakenRunDiscardsNoWriter` in `internal/agent`

- **Cost:** A sweep leaves the volume of a purged sandbox if that volume has no grant.

## How it showed

Both cases closed a volume with synced work that was not saved, and exited 0.

- `sweep` did so to each sandbox of a namespace that its key cannot read. The catalog answers `not_found` for those, and the sweep took that for a deletion.
- `run` was given twice, 4 s apart, while the old host was down. The second compared the first one's volume with a reading from before its wait for that host. By reading, `drain` and `recover` did the same.

## Fix

A sandbox that is not found counts as gone only if the key can read the namespace of its volume's grant. Before `run`, `drain` or `recover` discards a volume, it reads the sandbox again, after the listing of volumes.
Discarding only what the agent lists as deposed was not built, because the agent may not learn of that while a volume is idle.

A sweep also took a sandbox that a salvage had forgotten for deleted. That has [its own fix](the-example-scheduler-discarded-what-a-salvage-forgot.md).
