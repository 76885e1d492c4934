# A schedule silently skipped an attached Firecracker

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** A schedule without `--firecracker` saved nothing of a resumed VM that worked only in memory, and reported nothing.

**Cause.** The schedule saw no VMM and no changed file.

**Fix.** The attachment now notes the socket, and such a schedule captures that VM. If the Firecracker was not attached, or was attached by an earlier release, the checkpoint is refused and `agent status` shows that. A VM that has never been saved still gets checkpoints of its disks alone, as documented.

**Cost.** None.

**Test.** `TestAScheduleSavesAnAttachedFirecrackerThatItDoesNotName` in `internal/agent`.
