# An upgraded shard confirms a push before its first base

- **Bugs:** confirms-before-base
- **Status:** fixed
- **Tests:** `TestAnUpgradedShardConfirmsNothingBeforeItsFirstBase` in `test`, `TestAnUpgradedShardShipsNothingBeforeItsFirstBase` in `internal/shipper`
- **Cost:** In the upgrade from 1eaaa134, a shard's calls get `unavailable` until its rows have been copied to the bucket. That takes a moment for a small shard, and can take minutes for a large one.
- **Found by:** A model that tested cb26539d.

## How it showed

All nodes were upgraded from 1eaaa134, while the store held back the shard's first base. A push was confirmed. After the disks were lost, `recover` said that the log had no base.

## What caused it

The first leader turned the old ownership record into a head at once, and wrote the base beside the calls. That kept the upgrade smooth, but an answer waited for a head from which nothing could be loaded.

## How it was fixed

That special case is gone. An upgraded shard's log begins as any other lineage does, with a base (G17). A head with no base that cb26539d has left is treated in the same way.

Writing the base before the migration would spare the wait. It was not built: a follower would have to ship, and the old leader would not keep its log for it.

## What is left

Until a shard has migrated, the bucket has no log of it, as 1eaaa134 never had.
