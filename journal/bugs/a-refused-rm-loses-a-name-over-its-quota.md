# A refused deletion loses a name over its quota

- **Bugs:** refused-rm-over-quota
- **Status:** open
- **Tests:** `TestARefusedDeletionLeavesTheNamesOfANamespaceThatIsOverItsQuota` in `test`
- **Cost:** Less than a loss by itself: the error names what was lost, but a rule may delete the snapshot if it has no other name.
- **Found by:** The tester of the fix for a refused `rm`.

## How it showed

An administrator had lowered a namespace's quota below the names that it had. `rm --named` removed the names that its caller could see, was refused because of one that she could not, and could not put them all back.

## What caused it

`rm` removes names first, and setting one again counts as a new name.

## What is left

Nothing has been tried yet. The node could say beforehand whether a snapshot has names that the caller cannot see, or remove the names and the snapshot in one call.
