# A plain deletion during a squash left no reserve

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAPlainDeletionLeavesAReserveForTheCopyThatHasTheName` in `internal/recoverer`, `TestARestoreHasANameWhoseOriginalWasDeletedDuringItsSquash` in `test`
- **Cost:** Deleting a snapshot whose name has moved to a copy takes a few more calls between shards, and up to 4 s more while a copy's shard is down. While that copy has a name, the original's layers stay until the next backup, or until the copy is deleted. If the copy is lost in that time, the original comes back. `ConfirmSuccessors` has a new field.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

A named snapshot is in the backup. A squash moves the name to its copy, and then `rm` or an earlier version's `prune` deletes the original, which either would have spared a moment earlier.
Its layers went. After a restore, the copy was unknown and the original had no layers, although nobody had given up the name or its files.

## What caused it

[The fix for retention](retention-deleted-an-original-in-the-middle-of-its-squash.md) left out the deletions that give no reason, because its reserve lasts until the next backup even if the user deletes the copy too.

## How it was fixed

Such a deletion now leaves the reserve that the squash would have left, which follows the copy and ends with it. No rule for ending a reserve has changed, and no row has a new form.
The original's notes outlast the names, so its shard first asks which of the noted copies, or of their copies, has a name now. If none has, it leaves no reserve. If a shard does not answer, the reserve [lasts until the next backup](a-lost-copy-undid-a-later-deletion.md).

Two simpler forms were tried first, which kept a reserve for every noted copy that still existed, or for the last. Seed 5 of `TestBackups` in `lab/sim` showed that both kept layers after everything had been deleted.

A throwaway change to that family deleted most originals plainly once their names had moved to their copies. It lost a snapshot in seed 14 without the fix, and none in 2,000 schedules with it.
A name that moves back from a copy to its original is not noted, so the copy leaves no reserve. The original has the files then.

The test's cases were rewritten when the reserve came to go by names. Somebody who did not write that found the change right, since the old cases deleted copies that still had their names.
But it had also dropped the cases of a copy that is deleted or given up. They are back, with the name removed first, and pass.
