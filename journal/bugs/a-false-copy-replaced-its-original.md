# A copy with other files replaces its original for good

- **Bugs:** false-copy
- **Status:** open
- **Tests:** `TestASnapshotThatAFalseCopyReplacesStaysInTheTrash` in `test`
- **Cost:** A loss, after a program has given a false `copy_of`.
- **Found by:** A model that tested cb26539d.

## How it showed

On the bare API, other bytes were published as a copy, and the original was deleted with `replaced_by`. Its object was deleted, in 2 of 2 runs. A least time in the trash kept it.

## The cause

Nodes do not interpret layers, so they cannot compare files. A replaced snapshot skips the trash.

## The fix that is planned

None has been tried yet. A replaced snapshot should stay in the trash by default, with a field by which `tidemark squash`, which makes its own copy, skips that.
