# A short listing hides an earlier version's backup

- **Bugs:** unlisted-earlier-backup
- **Status:** fixed
- **Tests:** `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard`
- **Cost:** After an upgrade, nothing is condemned until every shard has a base.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

All backups are from before the upgrade. A snapshot is squashed, and the store then gives a listing with no backup in it. The reserve ends, and the original's layers are deleted, which breaks promises 42 and 43.

## What caused it

An earlier version left [no note of its backups](a-short-listing-still-ended-a-reserve.md) in the catalog, and no object with a known name. Only a listing shows them.

## Why it is not fixed

The catalog and every answer of the store are then the same as in a repository that has never had a backup. There the reserve must end, or no squash would ever free space, which breaks promise 6. So no fix keeps both.
Not tried: a node could note such a backup the first time that it lists one. That would shorten the time of the risk, and would not end it. The first backup after the upgrade does.

## How it was fixed in the end

The bucket's log made the mechanism needless, and [it was deleted](../no-more-reserves.md). A recovery now has the copy itself, with its names.
