# A backup of two formats skipped the wait for old DELETEs

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreWaitsForTheDeletesOfAShardThatWasNotUpgraded` in `test`
- **Cost:** Restoring a backup from the middle of an upgrade from format 8 may wait 20 minutes, like one from before it.
- **Found by:** The reviewer of an earlier fix.

## How it showed

By reading, and then in the test, which failed without the fix. A cluster was lost in the middle of an upgrade, and its backup was restored at once. A late DELETE of a leader of format 8
[could then take a layer](a-late-delete-of-the-old-history-took-a-new-snapshot.md) that the restored cluster had granted.

## What caused it

The restore took shard 0's format for that of the whole backup. But each shard's format rises when an upgraded node first leads it.

## How it was fixed

The restore looks at each shard's own format.
