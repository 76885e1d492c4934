# Reads during a recovery are contradicted by it

- **Bugs:** reads-during-recovery
- **Status:** open
- **Tests:** `TestAReadDuringARecoveryIsNotContradictedByIt` in `test`
- **Cost:** A wrong answer, for the half minute or so between the start of a restored cluster and the end of its recovery. Nothing is lost.

## How it showed

In the promise check's configuration `backups`, a name pointed to a snapshot that the restore had lost, and was gone some seconds later although nobody had removed it.
The test shows a worse case. A snapshot that was squashed during the backup gets the final refusal `snapshot_deleted`, and its name points to the lost copy. Then the recovery brings both back.

## What caused it

A backup has each shard at another moment, and the recovery makes them agree: it removes names or moves them back, and revives originals from their reserves.
Grants wait for that, but `GetName` and `GetSnapshot` answer from the rows as they were loaded.

## How it could be fixed

A read whose answer the recovery may change should get `unavailable` until the recovery has ended. Nobody has tried that yet.
