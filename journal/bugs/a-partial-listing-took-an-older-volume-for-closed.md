# A partial listing took an older volume for closed

- **Bugs:** former-writer-unlisted
- **Status:** fixed
- **Tests:** `TestAVolumeOfAnEarlierFormatKeepsItsCheckpointsWhileAShardIsDown` in `internal/tenancy/retention`
- **Cost:** Another host's snapshots displace a checkpoint from before the upgrade only once a pass has listed every shard.
- **Found by:** the second reviewer of the fix for a stale host that displaced an open volume

## How it showed

An open volume's last two checkpoints were from before the upgrade, and on two shards. While the shard of the later one was down, a stale host displaced the earlier one under `--keep-last 2`.

## What caused it

A pass that had missed a shard doubted only writers that were said to have closed. About such a checkpoint nothing is said at all, since its hold was released before the upgrade.

## How it was fixed

It doubts those too.
