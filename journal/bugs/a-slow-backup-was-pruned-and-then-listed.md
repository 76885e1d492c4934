# A slow backup was pruned and then listed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestABackupThatIsPrunedWhileItIsWrittenIsNotListed` in `internal/backup`
- **Cost:** Each pruned backup leaves a small note in the bucket for a day.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

The schedule deleted the first parts of an older backup that was still being written. That backup then succeeded, and was listed, but could not be restored.

## What caused it

The schedule cannot tell a slow backup from one that has failed, and the backup did not hear of the deletion.

## How it was fixed

The schedule stores a note before it deletes anything of a backup. A shard looks for that note after it has written its manifest, and fails if it is there. The list leaves out backups that have one.

## Review

A second engineer read the orders of the note, the deletions and the manifest, and found none in which a backup that lacks parts is listed while its note lasts.
