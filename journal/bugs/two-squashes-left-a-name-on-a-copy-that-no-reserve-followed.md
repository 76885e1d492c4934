# Two squashes left a name on a copy that no reserve followed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAReserveOutlastsItsCopyIfANameHasMovedToAnother` in `internal/backup`
- **Cost:** After two squashes of one named snapshot have raced, its layers stay until the next backup, even if both copies are deleted.
- **Found by:** The tester of [the fix that notes a name's move](retention-deleted-an-original-in-the-middle-of-its-squash.md).

## How it showed

A named snapshot was in the backup, and two squashes of it ran at once. One moved the name to its copy, and the other replaced the original by its own, which had no name.
`prune` deleted that second copy, and with it the original's layers went. A restore then lost 4 of 8 such names.

## What caused it

A reserve follows the copy that has replaced the original, and ends when that is deleted. It did not know of the other copy.

## How it was fixed

A snapshot notes every copy to which a name moves. If one of them is not the one that replaces it, no deletion ends its reserve, and none ends the reserves of the snapshots before it. The tester's script failed without the fix, and passes with it.
