# A write that the disk had lost was served, and then forgotten

- **Bugs:** V2, V17, V14, A15
- **Status:** fixed
- **Tests:** `TestALostWriteIsNeverServedOrSaved` in `volume`, `TestADamagedVolumeKeepsItsFilesSizesAndHolds` in `volume`, `TestADamagedVolumeGivesErrorsAndIsNotSaved` in `internal/agent`
- **Cost:** One more system call for each read of local data that has no checksums, and `File.Local`, which had no caller and bypassed the check, is gone.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

After a failed writeback, reads gave zeros until somebody synced. After that the files had a size of 0, so reads gave an end of file.
After a restart or a fold, a checkpoint of the old bytes was confirmed.

## What caused it

The kernel tells of a failed writeback once. Only `Sync` and checkpoints asked, and the answer was kept in memory.
`File.Size` returned 0 for any error.

## How it was fixed

Every read of an overlay's data is checked, a fold's too. Damage is recorded as a symbolic link in the volume's directory, which
needs no data block, and `overlay.Open` refuses such a directory. Names and sizes keep answering, and only reads and changes fail, with `EIO`.
The directory of a volume that is broken at a restart gives `EIO` too, where it used to seem empty.

## Review

A second engineer followed the reads of guests, folds and checkpoints, with checksums and without, and each is checked. That was by reading only.
