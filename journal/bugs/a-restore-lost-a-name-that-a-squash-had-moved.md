# A restore lost a name that a squash had moved

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreKeepsANameThatASquashHasMoved` in `test`, `TestANameGoesBackFromALostCopy` and `TestASnapshotThatWillBeRevivedKeepsItsName` in `internal/recoverer`
- **Cost:** A name that a squash has moved has one more row, in a new table, and each move of a name reads that table.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A named snapshot was squashed while a backup was taken. After the restore the original was there, but the name was gone, so a rule or an expiry could delete it.

## What caused it

Shard 0 is copied last, so the backup had the name on a copy that it lacked. The recovery removes a name whose snapshot is gone.

## How it was fixed

A name remembers the originals from which squashes have moved it, and any other move forgets them. The recovery moves it back along that path, one step in each round, and removes it only if all are gone.
A shard that is asked about a named snapshot revives it first, since its own pass may come later. [An older SDK's squash](an-older-sdks-squash-during-a-backup-loses-its-name.md) was fixed later.

## Limits

The path has at most 15 originals, so that is how often one snapshot's files may be squashed again during one backup. That is [an open bug](a-name-forgets-its-original-after-sixteen-squashes.md).

## Review

A second engineer tried names that move to a twin, back and forth, to a copy that has a name already, and to the copy of other files, each across a forced start. With the later fix, each goes back to the same files or is removed.
The mutant `namesStay` plants the same bug as before, and the simulation still catches it at its first seed.
