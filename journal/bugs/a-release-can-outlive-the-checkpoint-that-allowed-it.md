# A release can outlive the checkpoint that allowed it

- **Bugs:** release-outlives-checkpoint
- **Status:** open
- **Tests:** `TestAVolumeStaysOpenIfAReleaseOutlivesTheCheckpointThatAllowedIt` in `internal/tenancy/retention`
- **Cost:** Loss: after a recovery, an unfenced stale host can displace the last checkpoint of an open volume, if `prune` runs before the volume is saved, or the volume is given up.
- **Found by:** a tester of the fixes to retention for open volumes, in the first test for [the related fix](a-recovery-closed-the-volumes-whose-checkpoints-it-lost.md)

## How it showed

A node was killed just after it had confirmed a checkpoint, and was restored from a backup without that. The agent had yet to release its hold on the checkpoint before, and the restored catalog took that release for a close.
A later push and `prune --keep-last 1` deleted that checkpoint. An agent of an earlier version sends such a release after every recovery that brings the hold back.

## What caused it

The release that follows a checkpoint is the same request as a close. Only the later checkpoint tells them apart, and the catalog has lost that.

## What was tried, and what is left

The agent now waits with the releases that it repeats. It cannot take back one that it has sent.

Not tried, for lack of time: a shard could count every close between a recovery and its resume as one at the time of the resume. It does not record that time, and a repository of one shard has no list of the writers that are closing.
