# Giving up a copy deleted its intact original

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARecoveryRevivesOnlyWhatALostSnapshotHadSuperseded` and `TestAnOriginalComesBackPastACopyWhoseReserveWasLost` in `internal/recoverer`, `TestALostCopyEndsNoReserveWithoutBringingTheOriginalBack` in `internal/backup`
- **Cost:** A tombstone can have a new cause, and `ConfirmSuccessors` returns `lost`.
- **Found by:** The tester of [the fix that brings back superseded snapshots](a-forced-start-lost-what-a-lost-snapshot-had-superseded.md).

## How it showed

A named snapshot is backed up and then squashed, and the store loses an object of the copy. After `gc accept-loss`, the original did not come back if the copy was on shard 0. Its name was dropped, and its intact layers were deleted, so the backup could not restore it either.
After two squashes and the loss of the second copy, the first came back, but the layers that the backup needed were deleted.

## What caused it

A snapshot that a recovery has dropped left the same tombstone as one that a user has deleted. A deleted copy ends a reserve, and brings nothing back. So it depended on whether the original's shard asked before the copy's shard had dropped it.

## How it was fixed

The tombstone now says that the snapshot was given up, and so does that of one that should come back from its reserve and cannot. Such a snapshot counts as lost, and never as deleted.
The task that ends reserves acts on that too, so the answer no longer depends on the order of a recovery's steps. It brings the original back, or goes back to following the first copy if only a later one is lost.
The tester's script failed without the fix in both forms, and passes with it.

## Review

A tester broke the first version in two ways. A reserve did not act on a lost copy while a replica lagged, so the tombstone could expire first, and the copy then counted as deleted. It now acts at once, and the test covers that.
And a dropped reserve counted as lost even if its own copy was intact, which brought back an original without its name. A second tester then showed that ending such a reserve was wrong too:
if the last copy was lost later, nothing led back to the original. The reserve now stays without its layers, and is given up only when its own copy is. The test of a lost reserve has both cases, and failed on the second.

## Limits

A reserve's shard may be down from the end of the recovery until the tombstone of the copy's copy has expired. That loses nothing, because a snapshot with no tombstone
[no longer counts as deleted](a-reserve-outlived-its-copys-tombstone.md), so the reserve stays until the next backup (`TestAReserveOutlastsACopyOfWhichNothingIsKnown` in `internal/backup`).
