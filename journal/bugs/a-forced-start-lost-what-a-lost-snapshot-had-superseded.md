# A forced start lost what a lost snapshot had superseded

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAForcedStartKeepsWhatALostSnapshotHadSuperseded` and `TestASupersededSnapshotsLayersGoOnceEveryReplicaHasItsSuccessor` in `test`, `TestARecoveryRevivesOnlyWhatALostSnapshotHadSuperseded`, `TestASnapshotWhoseCopyWasForcedAwayKeepsItsName` and `TestADeletionLeavesNoReserveIfEveryReplicaHasTheSuccessor` in `internal/recoverer`
- **Cost:** While a replica is down or behind, the layers of what a squash, a rule or `prune` deletes stay in the bucket and count against quotas, until that replica has caught up or is replaced. Such a deletion waits up to 50 ms for each shard's replicas. Two calls between nodes have new fields.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

One node of three is down. A snapshot that all three have is squashed, or deleted by `--keep-last 1` in favour of a newer one. The other two nodes are lost, and the shard is forced to start from the first.
Neither snapshot is left, although the older was confirmed before any commit that the operator gave up. The first test failed in this way for a squash, `prune` and a rule, each on one shard and across two.

## What caused it

A forced start keeps the survivor's whole log, and loses every commit after it. The survivor may be any voter, and may have been away for any time. So a commit is safe only once every replica has it,
but a successor counted as soon as a majority did. Across shards, the deletion outlasted the successor. On one shard both were lost, but the older snapshot's objects had been deleted already.

## How it was fixed

The successor's shard now also says whether every replica has it, and whether that is so on each shard that has a part of its chain (`replicas_lag` of `ConfirmSuccessors`).
[A squash's reserve](a-restore-loses-what-was-squashed-since-the-backup.md) lasts until then. A rule or `prune` leaves a reserve only if some replica lags, and it waits for no backup.

Each pass of a recovery asks about the reserves' successors. One is lost if its shard has never issued its serial, or if its chain has a missing layer. The older snapshot is then revived, and a squash's names go back to it.
A successor that was deleted is not lost. If a user deletes a displaced snapshot for its own sake, its reserve ends.
At first the deletion of a squash's copy ended a reserve at once, but a rule may have deleted that copy in favour of a snapshot that is just as unsafe. So that waits for the replicas too.

Making the deletion wait would have been less code. But no squash or `prune` would then finish while one node is down.

## Limits

A snapshot that `prune --named` has deleted comes back without its names. The fix is in force once upgraded nodes have led both shards.
The simulation has no lagging replicas, so it runs the reviving only for squashes.

## What is left

[Disks that go back in time](old-disks-lose-a-snapshot-with-its-successor.md) can still lose both.
