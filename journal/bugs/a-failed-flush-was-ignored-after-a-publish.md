# A flush that failed after a publish was ignored

- **Status:** fixed
- **Found by:** A model, by reading. Another reproduced it with injected faults of the disk.
- **Tests:** `TestNoCheckpointIsAcknowledgedAheadOfAFlushThatFails`, `TestATokenKeepsItsSnapshotThoughTheFlushFails` in `internal/agent/volume`
- **Cost:** If the disk takes neither the flush nor the record, the caller gets an error that names the published snapshot. A checkpoint takes one more `stat` if the one before had a token.

## How it showed

A volume had one synced write and a later one. Its checkpoint was published, but the disk failed the flush and the record, and the caller got the snapshot.
After a reboot the volume was recovered without the later write. Its rescue made a newer snapshot with older files, which retention would keep in place of the first.

## Cause

Two places ignored the flush's error, so that a full disk would not keep a published checkpoint from its caller.

## Fix

Nobody hears of a checkpoint until the record has it as the base, or the overlay is flushed.

If the flush fails, the volume still moves to its new base, but writes no receipt's file before that. The record has always had the last receipt, so a repeat is answered from there.
The file is written before the next checkpoint replaces that receipt, or when the volume is closed. No format changes.

| Option, not built | Why it lost |
|---|---|
| Wait until a flush succeeds | The move to the new base may be what frees the disk, and a disk that has lost a write never flushes again. |
| Believe no receipt whose checkpoint was under way at the reboot | Every such crash would hide an outcome that is known today. |
