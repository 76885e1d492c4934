# A recovery's claim stops the old database for good

- **Bugs:** superseded-database
- **Status:** fixed
- **Tests:** `TestTheOldDatabaseCanBeRecoveredAfterAnotherWasLoaded` in `test`
- **Cost:** None.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

An operator loaded a new database, and then went back to the old one. Its shard answered nothing, and `recover --config` said that no shard needed a recovery.

## What caused it

A claim raises the head's group, and keeps its record. The leader looked at the group, and the command only at the record.

## How it was fixed

The command also loads a shard whose log has not reached the head's group.

## What is left

Nothing is known.
