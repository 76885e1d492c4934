# Whole directories were deleted without care for ext4 without a journal

- **Bugs:** K24
- **Status:** fixed
- **Tests:** `TestARemovedTreeLeavesNothingThatAPowerCutBringsBack` in `internal/base/dirs`
- **Cost:** Deleting a replica's old files takes two syncs for each file, which makes a rebuild a little longer.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed
By reading. On a loop device, a power cut then brought back a tree that had been deleted in the same way.

## What caused it
Without a journal, a deleted file can come back and claim an inode or a block that another has been given, [which has lost commits before](../lost-write-ahead-log.md#ext4-without-a-journal).
Single files were deleted durably for that reason, but not the directories that go after a rebuild or a removal.

## How it was fixed
They go through `dirs.RemoveAll`, which deletes each entry as single files are. A running replica does that a tick at a time.

## Limits
The test shows that nothing comes back. No run has made the engine lose a commit through such a directory.

## Review

A second engineer checked by reading that every directory that the engine deletes goes through `dirs.RemoveAll`, that each tick makes progress, and that a rebuild which is cut off half-way through the deletion finishes it at the next start. Nothing broke.
A third read the same, and what a crash leaves of files that were set aside, and agrees.
