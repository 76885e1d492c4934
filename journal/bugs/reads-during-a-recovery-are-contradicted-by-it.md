# Reads during a recovery were contradicted by it

- **Bugs:** reads-during-recovery
- **Status:** fixed
- **Tests:** `TestAReadDuringARecoveryIsNotContradictedByIt` in `test`
- **Cost:** Snapshots and names cannot be read or listed on a shard that is recovering from a restore, a forced start or an accepted loss, just as they cannot be pinned.

## How it showed

In the promise check's configuration `backups`, a name pointed to a snapshot that the restore had lost, and was gone some seconds later although nobody had removed it.
The test shows a worse case. A snapshot that was squashed during the backup got the final refusal `snapshot_deleted`, and its name pointed to the lost copy. Then the recovery brought both back.

## What caused it

A backup has each shard at another moment, and the recovery makes them agree: it removes names or moves them back, and revives originals from their reserves.
Grants waited for that, but reads answered from the rows as they were loaded.

## How it was fixed

`GetName`, `ListNames`, `GetSnapshot` and `ListSnapshots` now get `unavailable` for as long as the shard grants nothing. The rounds after an unclean stop stop neither. The test was seen to fail without the fix.
