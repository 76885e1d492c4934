# Readers starved retention on a slow store

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestReadersDoNotStarveASlowDeletion` and `TestAPinWaitsOnlyBrieflyForASlowDeletion` in `internal/shard`
- **Cost:** After attempts that were too slow, a reader of a snapshot that is being deleted waits for up to 16 s, or 4 s if it pins, and not 1 s.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

`RetentionWhileLeadersDie` once timed out on PostgreSQL, on an overloaded machine. The log said that a deletion was too slow to rely on the snapshots that are kept.

## What caused it

A listing ends the attempts to delete in its namespace, after waiting a second for them. Once answers waited for the ownership record, an attempt took a write to the bucket for each shard that it asked.
If that came to more than a second, a caller that kept listing ended every attempt. That is the likely cause of the timeout, which four more runs did not show.

## How it was fixed

The readers' patience in a namespace doubles, up to four times, when they have ended an attempt. It returns to a second after an attempt that is in time.

At first it stopped at 4 s, so slower attempts were still starved. It now outlasts the 10 s after which an attempt gives up asking by itself.

## Limits

Retention waits while the shards that an attempt asks take more than those 10 s in all, with readers or without. `status` then says so.
It also waits while somebody keeps pinning a snapshot that is due, if every attempt takes more than 4 s. A VM's start comes first.

## Review

A second engineer saw the test fail with the limit of 4 s. Raising that limit had also made pins wait longer, just when the successor's shard hangs and the older snapshot is the one to start from.
Pins have their 4 s back, under a test of their own. Other readers wait for less than the 20 s that a call may last.
