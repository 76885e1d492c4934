# A deleted folder stopped checkpoints

- **Status:** fixed
- **Found by:** A model that followed up leads at cb26539d.
- **Test:** `TestAVolumeIsSavedAfterItsFolderWasDeleted` in `internal/agent`

## How it showed

The guide says that a checkpoint saves everything after a volume's files in the state directory were deleted. If their folder went too, every checkpoint failed on `record.new`.

## What caused it

The open files still had all writes, but nothing made the folder again.

## How it was fixed

A checkpoint, and the first change to a file, make the folder and its inventory again. The second is needed because a capture writes before it publishes.
The inventory lists the deleted files, so a restart before the checkpoint still finds the volume damaged. After the checkpoint, the volume outlives a restart.
Parents of the folder are not made, because a missing one may be a disk that is not mounted.
