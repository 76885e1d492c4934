# A squash that was cut off for a token window deleted its copy as well as the original

- **Status:** fixed
- **Tests:** `TestTheLateRepeatOfASquashKeepsItsCopy` in `internal/tenancy/retention`
- **Cost:** If somebody else deleted the original a token window earlier, the copy stays, as it does with no trash.
- **Found by:** A model that tested cb26539d.

## How it showed

In a namespace with a least time in the trash, the reply to a squash's deletion was lost. Its retry came after the tombstone was forgotten, concluded that somebody else had deleted the original, and deleted the copy.

## What caused it

Only the tombstone named the copy. The trash's row then stood in for it, and the reply had neither `replaced_by` nor `unknown`.

## How it was fixed

Both rows are now made from one that names the copy, and `Undelete` clears that. Rows of format 11 name none, so a squash that meets only a trash row with no copy is answered `unknown`.
