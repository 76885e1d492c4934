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

A second model, reading that change, found that it reopened four cases. The disk was only punched or truncated. Its stores were still in a shared mapping. Its first write landed between the check and the freeze. Or the written disk was itself the suspect, beside an unknown state.

## The second fix

All of those but the race were reproduced, and so was a fifth: a write that wipes out the disk's mark.

The agent now freezes first, and judges the checkpoint's own files. The rule is in `vmstate.Find`, for checkpoints, pushes and restores: each unknown file counts once any other file has changed, in any way. A checkpoint or a push takes a file for a disk if it has the mark before or after its change.
A restore does not look at the file that it replaces.

A recovered volume had two more faults, both reproduced. Its error advised `--as-is`, which skips the check. And `--no-vm` deleted a state of another name without a word, although a QEMU's stream can be a whole VM.
The advice is now `--no-vm`, which makes the full check and names the file. `--as-is` then keeps it. Renaming the file was rejected, since that is a copy for which there may be no room.
A volume with a file `state` and no memory file is still advised `--as-is`, with a warning, because `--no-vm` would drop that file.

**Cost.** A refused checkpoint has frozen the volume for nothing. A VMM's checkpoint reads the start of each small file once more, after the pause.

**Tests.** `TestNoKindOfChangePairsAnUnknownStateWithANewerDisk` and `TestTheAdviceAfterARebootNeitherDropsNorOutdatesASavedVM` in `internal/agent` fail without the fix.
`TestAWriteDuringACheckpointDoesNotPairAnUnknownStateWithANewerDisk` passed before it too, because the old gap had nothing in it that a test could hold up.
