# `salvage --disk` on a backup deleted a sandbox's last whole checkpoint from it

- **Status:** fixed
- **Tests:** `TestASalvageOfDisksGivesUpNoLastSnapshotThatABackupHas` in `test`
- **Cost:** Such a salvage needs `--to` or `--give-up-older`. The check asks the store about snapshots that differ.
- **Found by:** A tester (a model).

## How it showed

The bucket was lost, three checkpoints after a backup, under a rule that keeps two. The advised `salvage --disk` ended with no checkpoint.

## What caused it

The disks had deleted the backup's checkpoint in favour of ones that the backup lacks. The salvage took the later rows whatever the bucket had.

## How it was fixed

Before it changes anything, a salvage compares the disks with the log that they supersede. It refuses, and names each sandbox or namespace, if the bucket has a deleted snapshot whole and lacks a newer one. The guides say to use `--to` for a backup.

Keeping the deepest whole ancestor as a checkpoint was not built. After a merge of layers the backup's checkpoint is no ancestor, and a tombstone has no key. So the operator still chooses one time for the whole repository. If the copy has no readable log, nothing shows what it has, and nothing is refused.
