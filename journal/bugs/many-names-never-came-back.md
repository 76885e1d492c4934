# An undeleted snapshot did not get all its names back

- **Status:** fixed
- **Tests:** `TestNamesComeBackIfEachTryHasTimeForOnlyAFew` and `TestNamesComeBackBesideOneThatNeverDoes` in `internal/tenancy/retention`
- **Cost:** One more commit for each 32 names.
- **Found by:** A model that tested cb26539d.

## How it showed

Of 1,000 names, 764 came back on a busy cluster, and then no more.

## What caused it

One limit of 20 s covered all names, and each try began with the first. Other snapshots waited behind it.

## How it was fixed

The limit is for one name. Names are given back 32 at a time, and those that are done leave the record. The snapshots take turns.
