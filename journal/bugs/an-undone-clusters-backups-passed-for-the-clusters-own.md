# After a restore was undone, the undone cluster's backups passed for the cluster's own

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheBackupsOfAnUndoneRestoreNeitherPostponeNorDisplaceAny` and `TestABackupOfAnotherAttemptEndsNoReserve` in `internal/backup`, `TestNothingOfAnUndoneRestorePassesForTheNextOnes` in `test`
- **Cost:** Manifests have a new field. `backup list` reads one manifest for each backup, and so does pruning for each that it keeps. After a restore, earlier backups stay until the new cluster has `backup_keep` of its own.
- **Found by:** a tester of the operator's tools

## How it showed

After an undo, `backup list` ended with the undone cluster's backup and gave no warning, and the schedule waited a whole period for it.
With `backup_keep = 2`, the schedule then kept that backup and deleted the cluster's own earlier one.

## What caused it

A cluster that had never been restored took every backup for its own without reading the manifest, and pruning counted every backup.
The restore that follows an undo has the same generation as the undone one, so the manifest could not tell those two apart either.

## How it was fixed

A manifest names the generation and the [attempt](a-second-restore-accepted-the-undone-clusters-disks.md). Only a backup in which both are this cluster's postpones the schedule
or counts towards `backup_keep`, and one of another attempt ends no reserve. `backup list` and `backup restore` name every backup whose cluster's restore was undone.

## Limits

The version that wrote format 8 put no generation in a manifest, so its backups all seem to be those of the first cluster.
