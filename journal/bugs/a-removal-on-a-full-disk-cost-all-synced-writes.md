# A removal on a full disk cost all synced writes

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestACutThatTheLogHasNoRoomForLosesNoFlushedWrite` in `internal/agent/overlay`
- **Cost:** A truncation that the log had no room for takes another sync and a flush.

## How it showed

The state disk was full, and a user removed one file of a volume to make room. After a reboot before the next `fsync`, the whole volume was "damaged", although all synced bytes of its other files were on the disk.

## Cause

A truncation tells the flush log before it frees data. With no room for that it went ahead all the same, and nothing recorded it. The recovery took the short data file for damage.

## Fix

Such a truncation first changes the data file's mode, and syncs it. That needs no free block. The recovery takes a short file with that mode for a truncation or a removal, and any other for damage, as before.
The log is written again as soon as the data is freed, and the mode goes once that has worked.

| Option, not built | Why it lost |
|---|---|
| Take every short file for a truncation | A disk that loses a file's end would lose synced writes in silence. |
| Only flush again afterwards | Another program may take the freed room first, and the power may fail in between. |
| Refuse the truncation | It is how a user makes room. |
| Record it in a new file or a link | That may need a block or an inode. |

## Limits

If the file system cannot even change a mode, the truncation succeeds and frees nothing until a checkpoint. If the server ends before the next flush, the mode stays, and a later loss of that file's end passes for a truncation.
