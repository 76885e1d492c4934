# A release can be taken for a close

- **Bugs:** release-taken-for-close
- **Status:** open
- **Tests:** `TestAVolumeWhoseLaterCheckpointsAreDeletedKeepsAnEarlierOne` in `internal/tenancy/retention`
- **Cost:** Loss: in three narrow cases, an unfenced stale host displaces an open volume's earlier checkpoint once all its later ones have been deleted.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume

## How it showed

A volume confirms X, and then a later checkpoint, which somebody deletes or which expires. A stale host opens the sandbox again, and `--keep-last` deletes X, although the volume is open. That takes one of these as well:

- The chain has moved, and the new shard could not tell the old one. A pass lists the old shard before the report arrives, and the new one after. A third shard with a copy, which has asked meanwhile, or has asked all shards just during a move, is wrong until the volume ends.
- X is from before the upgrade, so its writer has no row that could be told of a move, or that would outlast the later checkpoints.
- An agent of the previous version has opened X a second time, so its next checkpoint may be either volume's.

## What caused it

A volume releases the hold on a checkpoint both when it is closed and when it has made the next. Where a shard cannot connect X with the next, only the later snapshots show that the volume is open.

## What was tried, and what is left

[Reports of moves](shards-lost-track-of-a-volume-that-had-moved.md) have ended the common case. A publish could wait until the old shard has been told, but checkpoints must go on while another shard is down.

Not tried: `Release` could say that the volume goes on. That would end the first case, and the second once the agent is upgraded. It needs a change to the agent's journal of holds, and cannot help an older agent.
