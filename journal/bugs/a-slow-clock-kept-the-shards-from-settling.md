# One slow clock kept the shards from settling after a crash

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheShardsSettleThoughOneLeadersClockIsSlow` in `internal/recoverer`
- **Cost:** The reply to a resync has a new field.

## How it showed

Shapes 2, 3 and 6 of `make torture` failed at 54b316c0. After an unclean stop the shards never settled, so `gc resume --unclean-stop` was refused, and so was every deletion of a snapshot. Nothing was lost.
We found the cause by starting the cluster of shape 3 again from its disks. The other two had the same symptom.

## What caused it

In the rounds, a shard gives each of its links a new token, and dates that by its own clock. The leader of one shard had a clock that was ten years slow. It then goes by its horizon, but that had fallen behind while the shard had no leader.
The parent's shard found each new token too old, so each round made another, and no round was ever the last. That was so at 1d1ce3a too, but only after a forced start or a restore.

## How it was fixed

The parent's shard says in its reply which date it takes for the present, and the next token is no older than that. The date comes from its horizon, so a fast clock there cannot date a token in the future.
