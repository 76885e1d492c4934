# A release was taken for a close

- **Bugs:** release-taken-for-close
- **Status:** fixed
- **Tests:** `TestAVolumeWhoseLaterCheckpointsAreDeletedKeepsAnEarlierOne`, `TestAVolumeKeepsItsLastCheckpointsWhenItsAgentIsUpgraded`, `TestAVolumeThatMovesWhileItIsLookedForStaysOpen`, `TestAnOpenWriterKeepsItsCheckpointOnAShardThatMissedItsMove` and `TestRetentionWithSeveralHostsAndPartitions` in `internal/tenancy/retention`
- **Cost:** A table, and a call to every other shard in each second in which a shard's volumes close; a volume that closes while any shard is down, or runs an earlier version, counts as open until that is over; a volume that has named no writer counts as open while a fork of its last checkpoint on its own host is.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume; the second reviewer found the cases of an upgraded agent and of a publish that follows nothing

## How it showed

A volume confirmed X, and then a later checkpoint, which somebody deleted or which expired. A stale host opened the sandbox again, and `--keep-last` deleted X, although the volume was open. That took one of these as well:

- The chain had moved, and the old shard was not told in time, or at all, since the publish did not show where it came from. A listing or a shard with a copy then heard that the volume had closed.
- A shard with a copy asked all shards about the volume just as it moved.
- The volume went on as another writer: X was from before the upgrade, or an agent of the previous version had opened X a second time, or that agent was upgraded. In the last case nothing had to be deleted: `--keep-last 2` lost the volume's second newest checkpoint.

## What caused it

A volume releases the hold on a checkpoint both when it is closed and when it has made the next. Where a shard could not connect X with the next, only the later snapshots showed that the volume was open.

## How it was fixed

A released writer is *closing*, and counts as open, until its shard has asked all others for their moves (`finishClosings` in `internal/shard/moves.go`). A background task asks, and so does a listing that meets such a writer.
So no shard passes on a close that is none. This replaces the reports that a listing of the new shard had to make first, which came too late for the listing of the old one.

A writer that has not named itself, or has no row, remembers the writers that its holder has begun on its last head while it held that. It counts as open while any of those *successors* does (`internal/catalog/policy/successors.go`).

The search of all shards goes round twice, and [checks that no volume has moved meanwhile](a-volume-that-kept-moving-escaped-the-search.md).

`Release` could have said that the volume goes on. That would not have helped an older agent or a caller of the plain API, and needed a change to the journal of holds.

`TestAnOpenWriterKeepsItsCheckpointOnAShardThatMissedItsMove` wanted the pass to fail while the new shard could not reach the old one. Nothing fails now. It cuts both directions instead, and compares the exact set during the cut and after each half of its end.

[A hold that was released before the upgrade](a-checkpoint-that-was-released-before-the-upgrade-has-no-writer.md) is another matter, and so is [one that an agent replaces](a-replaced-hold-was-taken-for-a-close.md).
