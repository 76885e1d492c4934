# A publish was confirmed before another shard had reported a loss

- **Bugs:** loss-not-yet-reported
- **Status:** fixed
- **Tests:** `TestNoPublishIsConfirmedBeforeALossIsReported` and `TestALossThatIsAcceptedHasNotEnded` in `internal/tenancy/retention`
- **Cost:** Every publish reads its chain, one whose chain has layers on other shards makes a call and an empty commit on each, and while such a shard is down it takes 250 ms longer and needs the end of each of those objects from the store.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A shard's scrub found that a template's object was lost. Before [its report](a-publish-was-confirmed-on-a-layer-known-to-be-lost.md) arrived, or while the two were cut off, another shard confirmed a publish on top of that template.

A report was also withdrawn too early. After `gc accept-loss`, the layer's shard answered that it was no longer missing, and other shards confirmed publishes on it until the rounds had reached them.

## What caused it

A publish asked no other shard about its chain, so that a fork's checkpoints go on while the template's shard is down. And a layer that is given up leaves the list of missing ones, just as one that is back.

## How it was fixed

A publish asks the shards that have parts of its chain (`askAboutLosses` in `internal/shard/losses.go`). If one does not answer in 250 ms, the publish asks the store instead, so it still does not depend on that shard.
A shard that is recovering, as it is after it has given a layer up, does not answer `ConfirmLosses`.

## Limits

The store's answer shows that an object is there, and not that its middle is right. So damage that only a silent shard knows of counts as damage that no scrub has found yet, on which a publish has always succeeded.
To tell the two apart, every checkpoint would have to read its whole template, or wait for that shard. [Nothing is deleted](unnoticed-damage-displaces-a-good-snapshot.md) in favour of such a snapshot that could do without the layer.

## Review

A second engineer read the paths for a shard that is dead, slow or recovering, and found no fault. The limit is a real one: without that shard, a publish sees the same as on a sound template, where it must go on.
`TestAShardRemembersAnotherShardsLoss` is as strict as before, because the publish now cannot ask, and its store has every object, so only the remembered loss can refuse it.
