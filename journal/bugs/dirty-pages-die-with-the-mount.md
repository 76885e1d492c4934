# Dirty pages die with the mount, and the next checkpoint is torn

- **Bugs:** dirty-pages
- **Status:** open
- **Tests:** `TestACheckpointAfterTheEndOfTheMountIsNotTorn` in `internal/agent`
- **Cost:** None.

## How it showed

A program stored through a shared mapping, and logged that with `write`. Both of the agent's processes were then killed, without systemd. The next agent confirmed a checkpoint that had the log and not the store.

## What caused it

The mount ends with the last process that has its descriptor, and the kernel then drops the pages that it has not written back. Stores from before the last `msync` or checkpoint are safe.

## What is left

The pages cannot be recovered, so a fix would have to refuse the checkpoint. But FUSE tells a server of no mapping, only that a file was opened for reading and writing. Three ways were weighed, and none was built:

- Refusing every volume with such a file would refuse every VM's disks, which have lost nothing.
- Looking for mappings of the dead mount in `/proc` misses a process that has exited, as most do once their files fail.
- Forbidding shared mappings takes direct I/O for every writable file, and breaks the programs that need them.
