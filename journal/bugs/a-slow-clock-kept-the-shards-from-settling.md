# One slow clock kept the shards from settling after a crash

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheShardsSettleThoughOneLeadersClockIsSlow` in `internal/recoverer`
- **Cost:** The reply to a resync has a new field.
- **Found by:** The torture test.

## How it showed

Shapes 2, 3, 6 and 10 of `make torture` failed at 54b316c0. After an unclean stop the shards never settled, so `gc resume --unclean-stop` was refused, and so was every deletion of a snapshot. Nothing was lost.
We found the cause by starting the cluster of shape 3 again from its disks. The other three had the same symptom, and all four passed with the fix.

## What caused it

In the rounds, a shard gives each of its links a new token, and dates that by its own clock. The leader of one shard had a clock that was ten years slow. It then goes by its horizon, but that had fallen behind while the shard had no leader.
The parent's shard found each new token too old, so each round made another, and no round was ever the last. That was so at 1d1ce3a too, but only after a forced start or a restore.

## How it was fixed

The parent's shard says in its reply which date it takes for the present, and the next token is no older than that. The date comes from its horizon, so a fast clock there cannot date a token in the future.

## Review

A second engineer read every use of a link's token, and found no way for its date to release or lose a hold: tokens are compared only for equality or by serial, and `Supersede` keeps the old hold until the new token has one.
`askAgain` goes through `Relink` too, and a pending link's token is no older than its request's. A parent's shard of an earlier version gives no date, so there the fault lasts until that node is upgraded or the clock is mended.
A fast clock on the link's own shard still dates the token in the future, as before, and the parent's shard keeps that token's record until then. He wrote no new test.
