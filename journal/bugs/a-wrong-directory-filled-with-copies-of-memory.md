# A wrong directory filled with copies of a VM's memory

**Found by** a model that [read the tracked capture](../breaking-the-tracked-capture.md).

**How it showed.** Checkpoints of a booted stand-in for Firecracker had a wrong `--firecracker-dir`. Each was refused, and left two more files there, one with all of the VM's memory.

**Cause.** A port has a new name each time. Outside the volume, Firecracker makes a plain file of that name.

**Fix.** If Firecracker has opened neither port, the agent removes both names as Firecracker sees them. Fixed names would also bound the leak, but a late request could then reach a later capture's port.

**What is left.** The untracked capture that follows leaves one `state` and one `memory.diff` there, which the next try overwrites. The agent removes neither, because files of those names may be the owner's.

**Cost.** None.

**Test.** `TestCheckpointsWithAWrongDirectoryDoNotFillIt` in `internal/agent`.
