# Usage counted a removed name

- **Status:** fixed
- **Tests:** `TestAFreshUsageCountsNoNameOfARetriedDeletion` in `test`, `TestANameThatWentWithItsSnapshotFillsNoQuota` in `internal/tenancy/retention`
- **Cost:** A fresh reading takes one more report of shard 0. At a full quota, a new name waits for the namespace's deletions that are under way.
- **Found by:** A model that tested cb26539d.

## How it showed

A deletion with names was cut short, and its retry succeeded. For up to two seconds, a fresh reading counted a name that was gone. A new name could get `quota_exceeded` for it.

## What caused it

Pending names stay charged until shard 0's record ends. The retry finds the snapshot gone, and never asks shard 0.

## How it was fixed

A fresh reading first finishes the records whose snapshots are gone. A new name that meets a full quota stays undecided while the account has pending names.

Subtracting the gone names from the reading was tried, and gave -1: the reading is from the last report, and the records are of now. Having the retry ask shard 0 was not built, since a repeat would then fail while shard 0 is down.
