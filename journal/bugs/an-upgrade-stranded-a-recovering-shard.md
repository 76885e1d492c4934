# A shard that is upgraded during a recovery is served by neither release

- **Bugs:** upgrade-strands-shard
- **Status:** fixed
- **Tests:** `TestUncleanUpgradeDuringARestore` in `test`
- **Cost:** Such a node must wait for its upgrade until the recovery is finished.
- **Found by:** A model that tested cb26539d.

## How it showed

1eaaa134 was scanning the bucket after `force-start` when its nodes were upgraded. The new version could not finish the scan, and the old one could no longer read the rows. Only a salvage helped.

## What caused it

Nothing looked at the state before the files were converted and the format was raised.

## How it was fixed

[The check before the conversion](old-disks-were-upgraded-after-a-crash.md) refuses such a shard (C5). If the recovery begins after a node was converted, that node leaves the shard to a voter of the earlier version (C4).
The mode Stranded stays, for the shards that cb26539d has left in it.
