# A reserve trusted the listing of backups

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAShortListingEndsNoReserve` and `TestAMisdatedBackupKeepsNoReserveForEver` in `internal/backup`
- **Cost:** A shard reads one small object, or the newest backup's manifests, before it ends reserves.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

One listing that left out every backup, or only the newest, ended a reserve that the newest backup needed. A backup that an earlier version had dated in 2099 kept every reserve until then.

## What caused it

The highest ID in a listing was taken for the last backup.

## How it was fixed

A reserve ends for a newer backup only if that one's manifest shows that it has the copy. It ends for want of any backup only if the object `backups/begun/any` is missing too.
A backup of an earlier version counts by the time at which it was written, if its ID is later, and ends no reserve.

## Limits

A store that denies that object and also lists nothing cannot be told from one with no backups. Until this version has begun a backup, the object does not exist, and the listing is all there is to ask.

## Review

A second engineer put the reserves into the simulation, which showed that [a short listing could still end one](a-short-listing-still-ended-a-reserve.md). That is fixed, and the limit above now holds only for backups that earlier versions took, where it is [an open bug](a-short-listing-hides-an-earlier-versions-backup.md).
