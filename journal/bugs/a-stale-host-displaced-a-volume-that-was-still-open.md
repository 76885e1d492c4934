# A stale host displaced a volume that was still open

- **Bugs:** stale-host-displaces-open-volume
- **Status:** fixed
- **Tests:** `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing`, `TestASandboxThatChangesWritersEndsWithOneSnapshot`, `TestAnOpenWriterKeepsItsCheckpointsOnTheShardThatItHasLeft`, `TestAVolumeFromBeforeTheUpgradeKeepsItsCheckpoint` and `TestOneWrongClockDoesNotDecideWhenAWriterClosed` in `internal/tenancy/retention`, `TestAnOpenVolumeKeepsItsCheckpointFromAnotherHost` in `volume`
- **Cost:** Two new tables, which a checkpoint and its release write and a listing for retention reads, five fields in `Snapshot` and two in calls between nodes; a dead host's last checkpoints stay until it is fenced, unless the sandbox is resumed from the last.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A sandbox moves, and its new host confirms a checkpoint. The old host, which nobody has fenced, then opens the sandbox again from an earlier snapshot, or starts another `push`.
Its next snapshot displaced the new host's, although the new host still had the volume open.

An agent of the previous version can look like that without being told to open anything. It does if a restore has lost its hold and it checkpoints before it
has pinned its base again, or if its whole chain is gone and it uploads that anew.

## What caused it

A writer that began after a snapshot was published counted as newer than that snapshot. Nothing recorded when the snapshot's own writer ended, so writers that overlapped were taken for a succession.

## How it was fixed

A volume holds its last checkpoint until it is closed, in both versions of the agent. So a shard keeps a row for each writer that may publish again (`internal/catalog/policy/writers.go`).
It has the hold under which the writer uploaded its last snapshot, when it released that, and the layer from which it began. No agent or SDK had to change.
A snapshot is displaced by another writer only if that began after the snapshot's writer had closed (`internal/tenancy/retention/order.go`). `older_than` does not look at the row. There are three exceptions:

- **The other began from the writer's last snapshot.** That is a resume. It is the other's first publish that shows this, so a fork's pin changes nothing.
- **The other has the same holder.** A host is not stale towards itself. So a rollback on one host ends with one snapshot however late the release is. [Until the release, both stay.](a-host-displaced-its-own-open-volume.md)
- **The writer was fenced while it was open.** The fence says that it was not the rightful one. So a sandbox whose host has died ends with one snapshot, whichever checkpoint it was resumed from.

A reboot is a fence too, but nobody has chosen a writer by it, so it counts as a close. [The fence says which kind it is.](a-reboot-was-known-by-the-words-of-a-fence.md)
After a reboot, or a late release on another host, the checkpoint stays until the sandbox is next opened.

A shard knows only its own holds. A copy that a squash puts on another shard remembers where its writer was open, and a listing asks there.
A writer's chain can move to another shard too, so a rule believes that a writer has closed only once it has listed every shard. [That was not enough.](shards-lost-track-of-a-volume-that-had-moved.md)

Two earlier fixes were not kept. In the first, a volume counted as having begun when its snapshot was published, and a rollback then ended with two snapshots.
In the second, a checkpoint counted as published when it was released, unless somebody had pinned it. A fork's pin then lost it, a dead host's checkpoint stayed for good, and `older_than` was affected.

The order only ever keeps more than before, and the simulation's oracle has not changed, since all its writers have one holder.
`TestAgentsOfThePreviousVersionEachKeepTheirLastCheckpoint` wanted a third host to displace a stale one that was still open. It now wants that after the stale one's fence, and not before.
It and two neighbours now start from a push, since their first snapshot's hold was never released. With the writer's ending left out of the order, the new tests were seen to fail.

A reviewer has checked those three tests. Their first snapshot only gives a base, and every assertion about what must stay is unchanged. The one about the third host was
wrong, since it demanded the deletion of an open volume's checkpoint, and its replacement still compares the exact set, both before the fence and after it.
The bug's first test had been replaced by one that was less strict, since it gave each writer a holder of its own. It is back as `TestAStaleWriterThatOpensTheSandboxAgainDisplacesNothing`, and now passes.

## What is left

[A writer that has ended](a-stale-host-that-opens-again-looks-like-a-rollback.md) is still displaced.

## Limits

- A resume displaces only the writer that it resumes. If the sandbox is resumed once more before a pass, the checkpoint of a first host that is still open stays until that host is fenced.
- A push is no resume, so a push on top of an open volume's last checkpoint keeps that too. So does a caller of the plain API that never releases its hold, until its own holder publishes again.
- If clocks are apart by more than the time between a close and the next opening on another host, the checkpoint stays until the opening after that.
