# A lost release keeps a memory file's hold

- **Bugs:** lost-release-keeps-hold
- **Status:** fixed
- **Tests:** `TestAMemoryFileThatIsClosedDuringAKillLeavesNoHold` in `internal/agent`
- **Cost:** Less than a loss: before Linux 6.9, a snapshot's layers can stay in the bucket until the agent's mount ends.
- **Found by:** The promise check, with seed 52.

## How it showed

With `--no-resend`, the server was killed while processes opened and closed a volume's memory file. The volume was then closed, but its pin stayed. That happened in 3 of 3 runs, and in neither of two with resends.

## What caused it

Such a kernel does not repeat an open or a release that the dead server had read. The handle's record stays, so each later server takes the image to be in use.

## What was tried, and what is left

No fix was tried. The agent cannot tell such a record from that of a VM which still maps the file, and releasing that one's hold would lose data. It could look for the file among those that processes have open.

## The fix

A search of `/proc` would miss other PID namespaces and descriptors in flight on a socket, and a wrong "unused" kills a VM. The kernel has a proof instead: it keeps a FUSE inode only while
the file is in use or has a cached name, and answers `ENOENT` to the invalidation of an inode that it does not have. So without resends, a close drops the memory file's cached name,
and the server asks once a second about each image that has handles and no volume. See `volumefs/forgotten.go`.
