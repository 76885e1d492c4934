# A snapshot with unnoticed damage displaced a good one

- **Bugs:** unnoticed-damage-displaces
- **Status:** fixed
- **Tests:** `TestADamagedSnapshotDisplacesNoGoodOne` and `TestPruneWaitsForASnapshotThatIsSlowToRead` in `test`, `TestARuleKeepsTheSnapshotsBeforeUnnoticedDamage` and `TestARuleReadsOnlyWhatASuccessorAdds` in `internal/tenancy/retention`
- **Cost:** Before each batch of deletions, a node reads every byte that the kept snapshots add to the doomed ones (their whole chains, unless the doomed ones are ancestors on the same shard), a rule's pass waits for that, and `GetSnapshot` and `CheckKept` have new fields.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

The store changed some bytes in the middle of the newest snapshot's object, and the scrub had not come to it. `prune --keep-last 1` deleted the snapshot before it, which was the last that could be restored.

## What caused it

[The check before a deletion](a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) read only the end of each object.

## How it was fixed

The check now names the doomed snapshots. It reads and hashes each layer of the successor that one of them lacks (`readChains` in `internal/shard/restorable.go`).
Damage in a layer that an ancestor shares would be its own too, so there the end of each object is still enough. A finished reading is not remembered, because the next deletion may come much later.
A reading that outlasts a call goes on in the next, and the callers ask again while it makes progress.

## Limits

- An object that the store damages or loses after the check still counts. When the deletion is decided, it looks just like one that the store will keep.
- A shard reads only the ends until an upgraded node has first led it.
- The check raises no alarm. `prune` refuses, and a rule says in `status` that it is waiting. Both name the layer, and the `fsck` that records it.

## Review

A second engineer tried large layers, names, siblings, abandoned checks, hostile callers, and rules that keep 1,000 or displace 2,500 at once. The last held.
The others [hid damage](old-readings-and-siblings-hid-damage-in-a-successor.md) or [read without end](reading-successors-could-go-on-without-end.md), and are fixed. Encrypted layers and older leaders were not run.
