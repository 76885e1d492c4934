# A recovery took other bytes for a layer's

- **Bugs:** K10
- **Status:** fixed
- **Tests:** `TestARecoveryListsNoSnapshotWithOtherBytes` in `test`
- **Cost:** On a store that keeps no checksums, a recovery reads the objects that were written since two minutes before the state that it starts from, and a missing layer that reappears is read in full.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A forced start lost a deletion, and a late PUT had stored other bytes under the layer's key. The snapshot was listed and `fsck` passed, but it could not be read.

## What caused it

Where the store keeps no checksums, the recovery compared only sizes. So did the later look for missing layers.

## How it was fixed

The token horizon stands still while a recovery looks for layers, and so gives a time before the lost commits. `Layers.VerifyNewer` reads the
objects that were written since then. A missing layer counts as found only after it has been read.

## Review

A second engineer read the fix and ran its test, and found no fault.
