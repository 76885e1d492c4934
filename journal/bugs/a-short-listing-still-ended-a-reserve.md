# A short listing still ended a reserve

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestABackupFromBeforeTheReplacementEndsNoReserve`, `TestAReserveWaitsForABackupThatHasReadTheCopysShard` and `TestAShardForgetsAMisdatedBackupThatIsDeleted` in `internal/backup`, `TestBackups` in `lab/sim`
- **Cost:** Each shard has one more row, and one more commit for each backup. A new reserve ends only after its copy's shard has answered, and after any backup, deleting all backups by hand no longer frees reserves.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

The simulation's new family `Backups` runs squashes, overlapping backups and the task that ends reserves, and loads each newest backup as a restore would.
In 8 of its first 6,000 schedules, a DELETE was sent for a layer of a snapshot that the newest backup had, and that nobody had deleted.

## What caused it

A reserve learned from one listing which backups had begun. [The first fix](a-reserve-trusted-the-listing-of-backups.md) made up for a short one by checking that the newer backup has the copy.
But a backup that was taken between the publish and the deletion has the copy *and* the original, and may have the names on the original. A restore then lost the original's layers, and with them its names.
And a backup that the listing had left out could still be under way, and become the newest with neither snapshot.

## How it was fixed

A shard commits a backup's ID before it reads any row for it. A new reserve asks its own shard and its copy's for the highest such ID, and waits for a complete backup above both. That needs no listing to be right.
The listing and the check of the manifest stay, for the backups of earlier versions.

The first two tests and the simulation failed without the fix. With it, 12,000 schedules passed.

## Limits

The family has no restores or forced starts, and its pruning is a model of the schedule's.

## Review

A second engineer read it against failed, overlapping, pruned and deleted backups, added shards and restores, and found [four faults](a-reserve-went-by-the-wrong-backup.md), which are fixed.
They also gave the family names, pruning and false 404s. The row `y` is rightly among the simulation's lasting tables, since a shard has one at most and must keep it.
