# A restored cluster counted the backups of the one that was given up

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoredClusterDoesNotCountEarlierBackupsAsRecent` in `internal/backup`
- **Cost:** A manifest has one more field, which earlier versions ignore.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

After a restore, the last line of `backup list` was of the cluster that had been given up. The schedule counted it as recent, so the new cluster's work had no backup for up to a whole period.

## What caused it

A backup did not say which cluster had taken it.

## How it was fixed

Its manifest has the generation. The schedule waits only for a backup of its own generation, and `backup list` and `backup restore` say so if the last or the chosen backup is of another.

## Review

A second engineer read the schedule for a cluster that is still recovering, and for manifests of earlier versions. The first takes no backup and prunes none. The second cost one early backup, and the notice allows for them.
