# Layers that were given up were deleted in no order

- **Bugs:** dropped-in-no-order
- **Status:** open
- **Tests:** `TestLayersThatWereGivenUpAreDeletedLeavesFirst` in `internal/recoverer`
- **Cost:** None.

## How it showed

After a restore and `gc accept-loss`, a parent's object was deleted three seconds before its child's. Nothing kept either of them any more, so nothing was lost.

## What caused it

A recovery marks the layers that it drops as deleted, and the scan of the bucket later finds their objects as orphans, which have no order.
