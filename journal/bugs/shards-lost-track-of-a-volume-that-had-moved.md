# Shards lost track of a volume that had moved

- **Bugs:** writer-on-another-shard
- **Status:** fixed
- **Tests:** `TestAnOpenWriterKeepsItsCheckpointIfItHasNoneOnItsNewShard`, `TestAnOpenWriterKeepsItsCheckpointIfItsNextIsOutsideTheRule`, `TestAnOpenWriterKeepsItsCheckpointsWhileAShardThatIsNotListedIsDown`, `TestAnOpenWriterKeepsItsCheckpointOnAShardThatMissedItsMove`, `TestAShardWithACopyLearnsHowItsWriterEnded`, `TestACopyDoesNotCloseAWriterThatHasMovedOn`, `TestAnEarlierCheckpointDoesNotPassForTheLastOnAnotherShard`, `TestShardsDoNotKeepAWriterOpenForEachOther`, `TestAResumeCountsOnEveryShardThatItsChainMovesTo`, `TestASandboxThatMovesAHundredTimesEndsWithOneSnapshot` and `TestRetentionWithSeveralHosts` in `internal/tenancy/retention`
- **Cost:** A table, a background task and a call between nodes; a checkpoint that changes shards waits up to 0.5 s more for the old one.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume, and a tester of the core

## How it showed

A volume's chain moved to another shard, and its checkpoints there were deleted, or had an expiry or other labels, or that shard went down before it had reported its usage. A stale host then displaced the last one that was left, although the volume was open. It could also do that
by opening an earlier checkpoint which the shard of a copy took for the last. And some checkpoints stayed too long: a dead host's squashed one after its fence, and those of a writer that two shards each believed to be open on the other.

## What caused it

The shard that a volume leaves sees only the release of its hold, as for a close. Only the volume's snapshots elsewhere said otherwise. A shard with a copy
asked about the writer later, and by then the writer's own shard had often forgotten it, or passed on what a third had said.

## How it was fixed

A row is either at first hand, or says that its writer is abroad (`internal/catalog/policy/abroad.go`). Only the first kind is passed on, and a listing asks all shards if the last known one cannot say.

A shard commits two kinds of report with the decision that causes them, and repeats them until they are confirmed (`internal/shard/moves.go`). It tells the shard that a writer has left, and tries that once
before it answers the publish. And when it forgets a writer that may have snapshots elsewhere, it tells all shards how that ended. Keeping the row for as long as the squashed snapshot's tombstone was tried first. A host dies much later than that.

`TestRetentionWithSeveralHosts` is a new simulation, in which three hosts open, save, squash, close, reboot and are fenced. It judges each deletion by what they really did,
and in the end wants only the last host's checkpoints after one pass. It has passed 10,000 schedules. It also showed that a pass could leave a due snapshot to the next, if its last ranking was from before the listing's end.
[Three narrow cases were left, and are fixed too.](a-release-can-be-taken-for-a-close.md)
