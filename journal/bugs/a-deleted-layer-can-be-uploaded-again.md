# A deleted layer can be uploaded again, beyond the quota

- **Bugs:** S6
- **Status:** open
- **Tests:** `TestATenantKeepsNoMoreInTheBucketThanItsQuota` in `test`
- **Cost:** None.

## How it showed

A tenant sealed and released layers, and sent each PUT again after its deletion. It had 10 MiB in the bucket with a quota of 1 MiB, until the next scan deleted them.

## What caused it

An upload's URL works for an hour, and only layers that were never sealed go on counting for that long.

## How it could be fixed

No fix has been tried. Counting sealed layers for that hour too would keep a tenant who tidies up from writing. Shorter lives for the URLs would narrow the gap.
