# A stale disk hid salvage's warning about revocations

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestASalvageWithADiskWarnsOfRevocationsToo` in `test`
- **Cost:** Every salvage prints the warning.

## How it showed

The tester copied a disk, revoked an API key, and restored a backup with that copy as `--disk`. The key worked again with no warning, in both of two runs. With the present disk, it stayed revoked.

## Cause

`Account` in `internal/salvage` warned only if no disk was given.

## Fix

It warns with disks too, and says which disks cannot help. Warning only of a stale disk is not possible: with an old bucket and an old disk, a salvage reads the same bytes as if the cluster had stopped when they were copied.

The key still works again, since nothing that is left knows of its revocation. That is [the open bug of backups](restoring-a-backup-undid-revocations.md).
