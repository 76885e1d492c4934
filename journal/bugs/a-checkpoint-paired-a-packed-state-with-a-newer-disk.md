# A checkpoint paired a packed state with a newer disk

**Found by** a model that tested the agent at cb26539d.

**How it showed.** A QEMU was saved through gzip, and resumed on a volume. A plain checkpoint was confirmed, and its guest woke on another disk.

**Cause.** The check allowed every file that it did not know.

**Fix.** `vmstate.Find` looks inside gzip and zstd, and fails safe. Beside a file with the mark of a guest's disk, any file counts as a state unless it is known to be text, a kernel, an initrd, firmware or a disk.
Counting every unknown file, with or without such a disk, would refuse volumes of ordinary files. Knowing only more packers would miss the next one, and encryption.
A file whose size is a multiple of 1 MiB is still taken for memory or a disk, since a guest could forge a mark there. A state that is kept elsewhere cannot be seen.
A checkpoint that names its VMM, or has `--no-vm`, has no `--as-is`, so only a file with a VMM's mark stops it.

**Cost.** A binary file of no known format beside a guest's disk needs `--as-is`.

**Test.** `TestAnUnknownFileBesideAGuestsDiskMayBeItsState` in `internal/agent`.

## Review

The check refused the example scheduler's drain, because its sandboxes had a new binary file beside an untouched disk. `TestASchedulerDrainsAndRecoversItsOwnHosts` showed that.
The agent now refuses a file of no known format only if another file has been written since the last checkpoint. Holes and truncations do not count as writes there.

A second reader found that this reopens four cases, none of them reproduced. The disk was only punched or truncated. Its stores are still in a shared mapping. Its first write lands between the check and the freeze. Or the written disk is itself the suspect, beside an unknown state.
The check should run on the frozen checkpoint, and count every change and every suspect. That is not built, and has no test.
