# One VMM could write into the memory of every fork

- **Bugs:** S4, A4
- **Status:** fixed
- **Tests:** `TestMappedMemoryNeverChanges`, `TestQEMUCannotOpenMemoryForWriting`, `TestQEMUSharesItsMemoryAndCannotChangeIt`, `TestAnUpgradedHostSaysWhoseMemoryIsStillExposed` in `internal/agent`, `TestANewQEMUIsToldToOpenItsMemoryReadOnly` in `internal/agent/vmm`
- **Cost:** A QEMU before 8.2 must be started with `volume qemu`, needs Linux 5.9, and has a second, idle process beside it, with 57 MiB resident, which includes the shared pages of the program.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A user who had only one volume's directory named a program `qemu-system-x`, and wrote to `memory`. The bytes appeared in a running fork in another volume, through a shared mapping, and also through a `pwrite` that failed with `EROFS`.

## What caused it

All forks of a snapshot share one inode, and the kernel changes its page cache before it asks the agent. The agent gave a writable descriptor to whatever looked like QEMU, because QEMU before 8.2 cannot open its memory in another way. No check of the caller could help, since a guest that takes over a real QEMU has that descriptor too.

## How it was fixed

The agent refuses every writable open of a memory file. `volume qemu` gives QEMU 8.2 and later `readonly=on,rom=off`. For an older one, a seccomp filter passes the call to a small process, which answers with a read-only descriptor. That is enough for a private mapping, so forks share their pages as before. Direct I/O for writable descriptors would also have closed the hole, but each start of a QEMU would have emptied the shared cache.

A descriptor from before an upgrade cannot be taken back. While one is open, the agent reports `agent_memory_exposed`, and when it is closed, the agent drops the file's cached pages.

## Limits

The earlier release did not record how a file was opened, so the problem is reported for read-only descriptors from before the upgrade too, until they are closed. It refuses nothing. Only QEMU 7.2 was run.

## Review

A second engineer read every request that can reach a memory file, and the opener, and found no way to change the shared pages. The two replaced tests are stricter than the old ones.
