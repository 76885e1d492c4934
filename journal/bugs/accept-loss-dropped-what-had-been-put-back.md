# `gc accept-loss` dropped what had been put back

- **Bugs:** C2
- **Status:** fixed
- **Tests:** `TestAcceptLossSparesALayerThatWasPutBack` and `TestAcceptLossOutlastsAStoreThatLags` in `test`
- **Cost:** `fsck` and `gc accept-loss` read in full every missing layer whose object is there, and a link is given up only once its parent's shard runs this version.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

An operator put one of two lost objects back, and accepted the loss of the other. The snapshots on both were dropped.

## What caused it

`AcceptLoss` asked again only with a HEAD, which never clears a damaged layer, and took no answer for a denial. It gave up a link on an old answer about its parent.

## How it was fixed

`AcceptLoss` and `fsck` read each missing layer back. If the store gives no answer about one, `AcceptLoss` waits, unless that was the finding.
A link's finding is only marked as accepted. The rounds give the link up when the parent's shard says that the parent can get no hold.

## Review

A second engineer put an object back into a store that listed it, but went on denying its HEAD for more than 5 s, and `gc accept-loss` dropped its snapshot.
Such a denial now gives no verdict for ten minutes after the object was written, so `AcceptLoss` waits.
