# A copy of the bucket did not reach the time of its backup

- **Status:** fixed
- **Tests:** `TestACopyOfABusyBucketReachesTheTimeOfItsBackup` in `test`
- **Cost:** `backup take` writes a segment and two more heads on each shard.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

A bucket was copied as the manual says, while a user squashed a snapshot. After `salvage --to` the printed time, the shards ended at different times. One had the deletion of the original, and the other lacked its copy.

## What caused it

The printed time is the latest shard's. What another shard did between its base and that time was only in its head. By the time that the head was copied, it named segments which the copy's listing lacked.

## How it was fixed

Once the time is chosen, each shard waits until its own date has reached it, commits a dated write, and cuts a segment. Only then is the time printed. A salvage that meets that write knows that it is whole, with no head.

A second round of bases would not do, since a salvage refuses a base from after its time. A segment without the dated write would have the rows, but could not show that it has all.
A node of an earlier version ignores the new field, so take a backup again after an upgrade.
