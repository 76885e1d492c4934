# Reads during a recovery were contradicted by it

- **Bugs:** reads-during-recovery
- **Status:** fixed
- **Tests:** `TestAReadDuringARecoveryIsNotContradictedByIt` in `test`, `TestNothingIsDeniedThatWillBeRevived` in `internal/recoverer`
- **Cost:** Snapshots and names cannot be read, listed or given a first name on a shard that is recovering from a restore, a forced start or an accepted loss, just as they cannot be pinned.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `backups`, a name pointed to a snapshot that the restore had lost, and was gone some seconds later although nobody had removed it.
The test shows a worse case. A snapshot that was squashed during the backup got the final refusal `snapshot_deleted`, and its name pointed to the lost copy. Then the recovery brought both back.

## What caused it

A backup has each shard at another moment, and the recovery makes them agree: it removes names or moves them back, and revives originals from their reserves.
Grants waited for that, but reads answered from the rows as they were loaded.

## How it was fixed

`GetName`, `ListNames`, `GetSnapshot` and `ListSnapshots` now get `unavailable` for as long as the shard grants nothing. The rounds after an unclean stop stop neither. The test was seen to fail without the fix.

## Limits

After a forced start, the shards that have lost nothing go on answering. So shard 0 can give a name's last confirmed snapshot, which the forced shard has lost. The SDK's `Pin` waits for that shard, and then resolves the name again.

## Review

A second engineer read every other call, and found two more of the class. The listing of namespaces with snapshots left out one whose snapshot was to be revived, so `ls` could be empty, and naming such a snapshot got the final refusal `snapshot_deleted`.
Both now wait, and their test failed before. They also followed the runbooks for a restore and a forced start on three nodes, and no step needed a read that waits.
