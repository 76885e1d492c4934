# A publish is confirmed before another shard has reported a loss

- **Bugs:** loss-not-yet-reported
- **Status:** open
- **Tests:** `TestNoPublishIsConfirmedBeforeALossIsReported` in `internal/tenancy/retention`
- **Cost:** Wrong answer: a snapshot on a layer that the store has lost is confirmed, for about a second after another shard has found that, or for as long as the two are cut off.

## How it showed

A shard's scrub finds that a template's object is lost. Before [its report](a-publish-was-confirmed-on-a-layer-known-to-be-lost.md) arrives, another shard confirms a publish on top of that template.

## What caused it

A publish asks no other shard about its chain, so that a fork's checkpoints go on while the template's shard is down.

## What is left

Telling the other shards before `fsck` answers was built, and ends the case for a loss that `fsck` has named, if they can be reached. It does not help when the scrub finds the loss.
To the fork's shard, a template's shard that is silent with a loss looks just like one that is silent without. The first needs the publish to wait, and the second needs it to succeed.
Asking at each publish, and going on without an answer, would shorten the second but not the outage, and was not built.
Nothing is deleted in favour of such a snapshot, because that check asks the store.
