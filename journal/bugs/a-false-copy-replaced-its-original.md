# A copy with other files replaced its original for good

- **Bugs:** false-copy
- **Status:** fixed
- **Tests:** `TestASnapshotThatAFalseCopyReplacesStaysInTheTrash` in `test`
- **Cost:** An original keeps its room for 30 minutes after `Client.Replace`, the bare API, or an earlier version's `tidemark squash`.
- **Found by:** A model that tested cb26539d.

## How it showed

On the bare API, other bytes were published as a copy, and the original was deleted with `replaced_by`. Its object was deleted, in 2 of 2 runs. A least time in the trash kept it.

## The cause

Nodes do not interpret layers, so they cannot compare files. A replaced snapshot skipped the trash.

## The fix

A replaced snapshot stays in the trash for 30 minutes, as after `rm`. `tidemark squash` makes its own copy, and skips that with `same_files`.
A purge could not serve for that, since it would also end the stay of somebody else's `rm`. Nor could a new `trash_mode`, which earlier nodes refuse.

The mistake can now be undone, but it is not detected. A layer may have any format, so for a node a false copy and a true one are the same requests with other checksums.
