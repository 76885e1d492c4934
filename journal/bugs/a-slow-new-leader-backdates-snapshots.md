# A slow new leader backdates snapshots

- **Bugs:** slow-new-leader
- **Status:** open
- **Tests:** `TestASlowNewLeaderBackdatesNoSnapshot` in `test`
- **Cost:** None.

## How it showed

In the promise check's configuration `clocks`, with seed 33, a snapshot was dated 3.5 s before a snapshot of its ancestor on another shard, which breaks promise 27.
In that run, 71 of 4,043 publishes were dated between 1 and 40 s early. One node's clock was slow at a time, and the callers' clocks were right.

## What caused it

`present`, in `internal/catalog/policy/age.go`, takes the median of the node's clock, the caller's, and the last time on which those two agreed.
A node that begins to lead with a slow clock has no such time, so the token horizon stands in. That lags by all the time that the shard has spent without a leader, and so it votes with the slow clock.
A request that is as late as the node is slow has the same effect, because it seems to confirm the node's clock.
Descent corrects the date within one shard, but [an ancestor on another shard](a-slow-node-dated-a-snapshot-before-its-ancestors.md) is known only as it was when the link was last used.

## What is left

All of it. It was found at the end of a round of fixes, and no fix has been tried.

The date is wrong, and so is any order that a caller derives from it. Nothing is deleted early: `latest_created_unix_ms` was right in all 71 cases, retention and `prune` go by that, and the test requires it.
A fix could give a new leader its first confirmed time from the other nodes' clocks, which retention already asks for. A single node has no third clock, so it would have to prefer the later of the two.
