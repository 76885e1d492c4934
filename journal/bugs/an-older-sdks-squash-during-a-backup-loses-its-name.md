# An older SDK's squash during a backup loses its name

- **Bugs:** older-squash-in-backup
- **Status:** open
- **Tests:** `TestARestoreKeepsANameThatASquashHasMoved` in `test`
- **Cost:** A loss of a name, but only if an older Go SDK or command line squashes while a backup is taken, and that very backup is restored.

## How it showed

The name moves to a copy that the backup lacks. After the restore the original is there, but the recovery has removed the name, and has logged that.

## What caused it

Such a squash does not say `to_copy`, so its request is the same as a user's move to other files. [The first must go back](a-restore-lost-a-name-that-a-squash-had-moved.md) if its snapshot is lost.
The second must not, since the name would then give older files with no error.

## How it could be fixed

A copy could record its original, and its shard could tell shard 0 when the name is prepared. That changes the snapshot's row, and was not built. Upgrade the command line.
