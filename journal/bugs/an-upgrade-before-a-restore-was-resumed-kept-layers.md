# An upgrade between a restore and its resume keeps unused layers

- **Bugs:** restored-links-leak
- **Status:** fixed
- **Tests:** `TestAnUnfinishedRestoreIsLeftToTheFirstRelease` in `test`, `TestAMigrationEndsOnlyTheHoldsThatAnEarlierRecoveryHasLeftOver` in `internal/shard`
- **Cost:** The upgrade must wait for `gc resume`. The migration makes one call for each link's hold.
- **Found by:** A model that tested cb26539d.

## How it showed

A hold of a link that the restore had lost kept its layers until a salvage. It was [a known issue](../loose-ends.md#a-mistaken-word-after-an-upgrade).

## What caused it

1eaaa134 ended such holds only after the resume, and later versions have no such pass.

## How it was fixed

[The check before the conversion](old-disks-were-upgraded-after-a-crash.md) refuses a shard whose recovery has not been resumed (C5). That seemed enough, and twice it was not.

1. Only restores were refused at first. `TestUncleanUpgradeFromTheFirstRelease` then left a hold behind, because that release gives its links new holds after a crash too.
2. With every recovery refused, a hold still stayed on PostgreSQL. That release's pass comes only every ten minutes, so an upgrade soon after the resume precedes it.

So the migration now ends with one such pass, on the shards of a cluster that has ever recovered (`migrate/links.go`). For each link's hold it asks the link's shard for its present token.
It has the earlier release's rules. A hold stays while that shard is paused or in doubt, or has a dying link to the parent, and it gives way only to a hold that is in force.
The simulation runs the pass in every upgrade, beside live links and lost disks. It has no model of its own.

## What is left

A cluster whose migration cb26539d has finished keeps such holds until a salvage.

## Review

A second model upgraded crashed and resumed clusters with nine parents that only links held, and made more links meanwhile. One run added kills and cuts, and one lost all disks.
No needed layer was deleted, and in the end none was left. But the pass [held up the other steps](a-pause-stalled-the-migration.md).
