# An `rm` that a squash overtook between two names lost one of them

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestADeletionThatASquashOvertakesLeavesTheNamesOnTheCopy` in `test`
- **Cost:** Two more calls for each name and squash, only when a deletion has been refused.
- **Found by:** The tester of the fixes for revived writers, from a lead of a tester of the core.

## How it showed

`rm --named` had removed one of a snapshot's names when a squash moved the others to a copy and deleted the original. The command failed, as it should, and the data lived on.
But the first name was gone, and the error said that it could not be put back. A second squash, just after all the names had been removed, cost them all.

## What caused it

`rm` and `prune --named` knew of a copy only if they had got as far as the deletion, and then only of the first. Otherwise they tried to put names back on a snapshot that was deleted.

## How it was fixed

If a name cannot go back because its snapshot is deleted, the command asks which copy has replaced that, and tries there.
It asks by repeating the deletion as a prune's, which changes nothing. The test and the tester's script failed without the fix, and pass with it.

## Limits

If a rule or another user deletes the original before the squash does, the tombstone names no copy. The name that the user had agreed to lose then stays removed, and the error says so.
