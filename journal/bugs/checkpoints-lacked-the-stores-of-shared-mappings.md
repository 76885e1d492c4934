# Checkpoints lacked what was stored through shared mappings

- **Bugs:** A2, A24
- **Status:** fixed
- **Tests:** `TestALostPageIsRememberedThroughACrashOfTheDisk`, `TestACheckpointHasTheStoresOfASharedMapping`, `TestACaptureHasTheStoresOfASharedMapping`, `TestABusyMappingTearsNoCheckpoint`, `TestAMappedPageThatCouldNotBeWrittenFailsLaterCheckpoints`, `TestAServerThatWaitsToSyncAFileCanBeKilled` in `internal/agent`
- **Cost:** A checkpoint, and so a VM's pause, takes two `fsync` calls for each file that was opened with `O_RDWR`, waits for the buffered writes to them that are under way, and is refused while a process stores without a break.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A program stored through `MAP_SHARED`, and then logged that with `write`. The confirmed checkpoint had the log and not the store. And if the state directory was full when the kernel wrote such a page back, the store vanished and the checkpoint succeeded.

## What caused it

A store reaches the agent only when the kernel writes its page back, and nothing asked for that before a freeze. The kernel does not repeat a writeback that has failed.

## How it was fixed

Every kind of capture goes through `FS.Freeze`. It syncs each file that could be mapped, freezes the volume, and syncs again. If the second pass writes no page back, none was dirty at the freeze. Otherwise it tries again, and after eight tries it says to pause the writer. One pass is not enough: it tore a third of the checkpoints of a busy writer.

The server syncs on threads that have none of its descriptors, so that it can be killed while it waits for itself. If the mount has no path left, it drops the file's cached pages instead, which also writes them back.

A failed writeback is recorded in the state directory before the kernel gets the error. Checkpoints then fail until the file is removed. The volume stays readable, so that its other unsaved writes can still be saved. Waiting for room instead would deadlock, since a checkpoint is what makes room.

The pages that the kernel drops when the mount itself ends have [a fix of their own](dirty-pages-die-with-the-mount.md).

## Review

A second engineer crashed the state directory's file system after a failed writeback. The note of the loss was gone and the checkpoint was confirmed, so that note is now synced. From reading, a truncation or a removal was counted before it was made, so a freeze between the two could miss a store; it is now counted afterwards, and no test reaches that instant.
