# A recovery closed the volumes whose checkpoints it had lost

- **Bugs:** returned-hold-closes, lost-move-closes
- **Status:** fixed
- **Tests:** `TestAVolumeStaysOpenIfARestoreLosesItsLastCheckpoint` in `internal/agent`; `TestAVolumeStaysOpenWhileAShardMayHaveLostIt` in `internal/tenancy/retention`
- **Cost:** The holds that a recovery has brought back stay while any volume of their host is at risk, and up to four minutes longer if its agent restarts meanwhile; a volume that has left a shard, and that no shard has, keeps its checkpoints there until every shard is resumed.
- **Found by:** a tester of the fixes to retention for open volumes

## How it showed

A restore or a forced start lost the last checkpoint of an open volume. Before the volume was saved, a stale host opened the sandbox again. `--keep-last` then deleted the checkpoint before the lost one, which was the last that the volume had.
After a restore, that took a `prune`, or a volume that was closed or abandoned unsaved. After a forced start, a rule did it by itself.

## What caused it

A volume is known to be open by its hold, and that was lost with its checkpoint.

1. The hold on the checkpoint before came back. The agent released that again at once, which counted as a close.
2. If the volume had moved from a shard that lost nothing, that shard asked the others for it. None remembered it, so it counted as closed at that listing.

## How it was fixed

1. An agent releases the holds that have come back only once the catalog confirms those of all its volumes (`releaseReturned` in `volume/released.go`).
2. A shard that has gone back in time answers that the writer may be open, until it is resumed (`describeWriterHere` in `internal/shard/writers.go`). The resume waits for the volumes at risk.

## Limits

The first fix does not stop an older agent, or a release that is already on its way. [The catalog deals with those](a-release-can-outlive-the-checkpoint-that-allowed-it.md). The second needs an upgraded leader of the shard that has lost commits.
In the second case, a volume that an operator gives up with `--abandon-volumes` counts as closed at the first listing after the resume.
