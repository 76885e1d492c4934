# A release can outlive the checkpoint that allowed it

- **Bugs:** release-outlives-checkpoint
- **Status:** fixed
- **Tests:** `TestAVolumeStaysOpenIfAReleaseOutlivesTheCheckpointThatAllowedIt` and `TestAReleaseBeforeTheResumeIsACloseAsOfTheResume` in `internal/tenancy/retention`
- **Cost:** A volume that is closed on any shard between a recovery or an unclean stop and its resume counts as open until that resume, so `--keep-last` keeps its last checkpoints that long; the answer to `ListMoves` has two more fields, which earlier versions ignore.
- **Found by:** a tester of the fixes to retention for open volumes, in the first test for [the related fix](a-recovery-closed-the-volumes-whose-checkpoints-it-lost.md)

## How it showed

A node was killed just after it had confirmed a checkpoint, and was restored from a backup without that. The agent had yet to release its hold on the checkpoint before, and the restored catalog took that release for a close.
A later push and `prune --keep-last 1` deleted that checkpoint. An agent of an earlier version sends such a release after every recovery that brings the hold back.

## What caused it

The release that follows a checkpoint is the same request as a close. Only the later checkpoint tells them apart, and the catalog has lost that.

## How it was fixed

The agent waits with the releases that it repeats, but cannot take back one that it has sent. So the catalog now doubts every release until the resume, which waits for the volumes at risk.

A writer that has released its hold was already "closing", and counted as open, until the other shards had said whether it had gone on. That state now lasts until no shard waits for a resume, also in a repository of one shard.
The writer then counts as closed no earlier than the last resume (`FinishClosing` in `internal/catalog/policy/abroad.go`). The other shards matter because the lost checkpoint may have been the volume's first on one of them.

The time of a resume goes into the existing row for the last close by an unknown holder, so there is no new format.
A first version stored a time up to a window ahead if the node knew no other clock. That postponed later closes on all shards, and `TestAVolumeStaysOpenWhileAShardMayHaveLostIt` failed. Such a node now stores its own time.

## Limits

- The leaders of the hold's shard and of the shard that has lost commits must both be upgraded.
- A volume that is still unsaved at the resume counts as closed then, because it was given up or the resume could not wait for its agent. A host that opens the sandbox after that counts as a rollback, as after any close.
- Until the resume, a shard asks the others only about its first page of closing writers. The rest stay open, and depend on the reports of their moves.
