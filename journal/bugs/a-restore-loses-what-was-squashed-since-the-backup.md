# A restore loses what was squashed since the backup

- **Bugs:** squash-after-backup
- **Status:** open
- **Tests:** `TestARestoreKeepsWhatWasSquashedSinceTheBackup` in `test`
- **Cost:** A loss, which takes the loss of all the catalog's disks.

## How it showed

A snapshot is in a backup, and is then squashed. After a restore, its layers are gone, and the catalog does not know its copy. The same happens if the squash runs between the copies of two shards.

## What caused it

A squash is a publish and a deletion. A restore loses the publishes since its backup, and cannot undo the deletions. The guide to operations says so, but a user does not think of a squash as new work.

## How it could be fixed

Either a backup keeps the layers that it names, or every publish of a copy is also written to the bucket, with its key, and a restore replays those. The first breaks the promise that deleted data goes
promptly, and the second is a new stored format and a new step of recovery. Neither was built. Until then, squash with `--keep`, take a backup, and only then delete the original.
