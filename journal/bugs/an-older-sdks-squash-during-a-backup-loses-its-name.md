# An older SDK's squash during a backup lost its name

- **Bugs:** older-squash-in-backup
- **Status:** fixed
- **Tests:** `TestARestoreKeepsANameThatASquashHasMoved` in `test`, `TestANameGoesBackFromALostCopyWithoutTheCallersWord` in `internal/recoverer`
- **Cost:** A copy's reference to its head has a few more bytes, `PrepareSnapshot` returns `copy_of`, and every name of a copy has the extra row that only moved names had.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

The name moved to a copy that the backup lacked. After the restore the original was there, but the recovery had removed the name.

## What caused it

Such a squash does not say `to_copy`, so its request was the same as a user's move to other files. [The first must go back](a-restore-lost-a-name-that-a-squash-had-moved.md) if its snapshot is lost.
The second must not, since the name would then give older files with no error.

## How it was fixed

Every version's squash publishes with `copy_of`, and the copy's shard now stores that. It tells shard 0 when it agrees to the copy's first name, and further names learn it from the first.
So any name of a lost copy goes back to the original, however it came there. The snapshot's row is unchanged, because earlier nodes would take a longer one for damaged.

The test squashes with the real command line of format 8, and with a plain `MoveName`. Both failed without the fix.

## Limits

`to_copy` stays, since it also says that a move corrects nothing. During an upgrade it stands in for the record: a shard that no upgraded node has led yet stores no original,
so names then go back only if the SDK is new.

## Review

A second engineer found that [one caller's word could send other names to other files](a-name-went-back-on-the-word-of-anothers-caller.md), and that [two squashes could still lose a name](a-recovery-removed-a-name-whose-files-a-copy-had.md). Both are fixed. `copy_of` itself cannot leave the namespace.
The limit above ends on each shard with the first commit of an upgraded leader, since no earlier node leads it after that. The mutant `nameDoesNotMove` plants the same bug as before.
