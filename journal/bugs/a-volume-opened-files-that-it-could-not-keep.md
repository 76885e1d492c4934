# A volume opened files that it could not keep

- **Bugs:** V3, S3, V19
- **Status:** fixed
- **Tests:** `TestFilesThatAVolumeCannotKeepAreRefused` in `volume`, `TestAHoleIsPunchedWhereItWasAskedForOrRefused` in `volume/overlay`
- **Cost:** A push refuses a name that is not UTF-8. A snapshot with such a name, or with a file of more than 8 TiB, can be restored but not opened as a volume.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A file whose name was not UTF-8 kept the host from listing its volumes, and after a restart it was saved as zeros under another name.
In a file of 9 TiB, a discard succeeded and zeroed the block at 8 TiB in place of its own.

## What caused it

A snapshot may have files that a volume may not. The volume's record is JSON, which replaces such bytes, and `PunchHole` clamped its offset to the overlay's limit.

## How it was fixed

`Manager.Open` refuses such a snapshot, and no new file can get such a name. For volumes that the previous version opened, a checkpoint
is refused if the record and the chain disagree about a file, and a discard beyond the limit fails with `EFBIG`.

## Review

A second engineer read the checks of names and sizes in `Open`, `Create`, a push and a discard, and found no way round them. No test was added.
