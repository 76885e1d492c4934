# A backup from a fast clock passed for the newest

- **Bugs:** X1
- **Status:** fixed
- **Tests:** `TestABackupFromAClockThatIsAheadIsNotTheNewest` and `TestALeadersSlowSystemClockStopsNoBackup` (with the tag `hardship`) in `test`, `TestABackupDoesNotBeginBeforeItsTime` in `internal/backup`, `TestABackupThatWasDatedInTheFutureIsNeverTheNewest` in `internal/backup`
- **Cost:** `backup take` waits for as long as its clock is ahead of the node's or the store's, and is refused if that is more than a minute.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A backup that was taken with a clock eight hours ahead stayed last in `backup list`. Restoring it lost a snapshot that an earlier line had.

## What caused it

The caller's clock named the backup, and no node checked the name.

## How it was fixed

A shard does not begin a backup until its own clock and the store's have both reached the time in the ID. Two other nodes can outvote its own clock. The schedule takes its IDs from the earlier of the two, so it never has to wait for long.

A backup that an earlier version dated in the future takes its place in the list, and in the schedule, by the time at which the store says that it was written.

## Review

A second engineer found that one leader whose clock was more than a minute slow refused every backup, the schedule's too. It now asks the other nodes before it waits or refuses.
