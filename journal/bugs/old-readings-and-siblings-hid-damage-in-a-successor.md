# Old readings and siblings hid damage in a successor

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARuleKeepsASiblingOfASnapshotOnADamagedParent` in `internal/tenancy/retention`, `TestAnAbandonedReadingHidesNoLaterDamage`, `TestAStuckReadingHidesNoLaterDamage`, `TestAnUnreadableLayerHidesNoDamageInAnother` and `TestALongReadingOutlastsALongPause` in `internal/store`
- **Cost:** Before a deletion in favour of a snapshot that does not descend from the doomed one, a node reads that snapshot's whole chain, with its template.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

In two ways, a snapshot was still deleted in favour of [one with unnoticed damage](unnoticed-damage-displaces-a-good-snapshot.md).

- Both were made from one parent, which was damaged. The older one may have overwritten the damaged block, and so may have been the only one that could be restored.
- An earlier check had read the layer, and had then been given up, or had failed on another layer. The damage came afterwards, and the next check read nothing.

## What caused it

The check assumed that a snapshot needs every layer of its chain. And a node forgot a reading only when a call had a verdict on all of its layers.
Until then it trusted the reading for as long as the object's ETag stayed the same, which it does when bytes rot.

## How it was fixed

Only an ancestor's layers are left out of the reading (`layersAtStake` in `internal/shard/restorable.go`).
`ReadAll` forgets each reading whose verdict it gives, unless it tells the caller to ask again. A reading that lies unused is forgotten after a minute, plus ten times as long as it was in use.

## Limits

A reading that is taken up again within that time goes on from where it was, so it misses damage in the part that it has read. That is damage during the check, which a reading without a pause misses too.

## Review

A second engineer read `layersAtStake` against copies, tombstones and other shards, and found no layer that it leaves out wrongly.
But a reading that the store let get no further was renewed by every pass that asked for it, so a beginning that was hashed days ago still counted once the store sent the rest.
Such a call no longer counts as a use, and `TestAStuckReadingHidesNoLaterDamage` was seen to fail before that.
