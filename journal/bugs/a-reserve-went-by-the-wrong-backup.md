# A reserve went by the wrong backup

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFalse404MakesAShardForgetNoBackup`, `TestARestoredShardKnowsItsBackup`, `TestABackupOfAnUndoneRestoreEndsNoReserve` and `TestNoReserveWaitsForAMisdatedBackupThatIsDeleted` in `internal/backup`
- **Cost:** A backup has one more row for each shard.
- **Found by:** The reviewer of an earlier fix.

## How it showed

Each was found by reading, and each test failed without its fix. In three, a reserve ended while the newest backup still had its snapshot, so a restore would have lost that.

- Of two overlapping backups, the older reached a shard last, got a false 404 for the newer one's note, and made the shard forget that. A short listing did the rest.
- A restored shard knew of no backup, not even its own, so one short listing was enough again.
- A restore was undone. The cluster that was given up had taken a backup, whose serials were higher, so it seemed to have every copy. That needs no false answer.
- A reserve that was made while a backup was dated far ahead lasted until that date, even once the backup was deleted.

## What caused it

[The ID that a shard commits](a-short-listing-still-ended-a-reserve.md) could be lost or lowered too easily, and the one in a reserve not at all. And a manifest's serials say what it has only within one history.

## How it was fixed

A shard forgets a backup only if its note is missing and its time is further ahead than any that the shard would accept. A reserve that waits for such a backup then becomes new again.
The row is backed up and restored like any other. A backup of a later generation than the cluster's has no copy.

`TestAShardForgetsAMisdatedBackupThatIsDeleted` now dates its backup ahead of the shard's clock, as its name says. `TestALoadGoesOnAfterEachFailure` demands the row too.

## Limits

While a misdated backup is in the bucket, it is the newest, and keeps the reserves. An operator must delete it.
