# A parent that was not yet sealed was called condemned

- **Status:** fixed
- **Tests:** `TestAParentThatWasNotYetSealedIsNotCalledCondemned` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

`AddLayers` with `beside`, on an open parent of another shard, got `layer_condemned`. During `gc pause` every host got that for good, even after the parent was published, and so did `sandbox create`.

## What caused it

The child's shard took `layer_not_sealed` from a link's pin to mean that the parent was gone. The parent's shard also recorded that refusal under the pending link's token, which all later requests share until the collector removes the link.

## How it was fixed

The request gets `layer_not_sealed`. The parent's shard records no such refusal for a link that wants its first child, so the same link works after the seal. A dying link's pin is still recorded, and that is what stops a late copy (I10).

Condemning the pending link with the refusal was considered, and not built. If the pin's reply were lost, the next request would still get the recorded refusal.
