# A salvage that was not confirmed damaged a disk with a symbolic link

- **Status:** fixed
- **Tests:** `TestASalvageWritesThroughNoLinkOnAnOldDisk` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A node's `catalog/wal` was a link. The operator answered no to `salvage --disk`, and was told that nothing was changed. The next salvage lost 2 of 5 confirmed snapshots, in 2 of 2 runs.

## The cause

Reading replicas writes to them, so a salvage reads a copy. `os.CopyFS` copied the link, and not what it led to.

## The fix

The copy follows every link. A link that leads nowhere is an error.

## Other options, and limits

Refusing links would leave the operator to copy the only disk by hand.
