# A slow new leader backdated snapshots

- **Bugs:** slow-new-leader
- **Status:** fixed
- **Tests:** `TestASlowNewLeaderBackdatesNoSnapshot` in `test`
- **Cost:** Each decision reads the store's clock, from memory.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `clocks`, with seed 33, a snapshot was dated 3.5 s before a snapshot of its ancestor on another shard, which breaks promise 27.
In that run, 71 of 4,043 publishes were dated between 1 and 40 s early. One node's clock was slow at a time, and the callers' clocks were right.

## What caused it

`present`, in `internal/catalog/policy/age.go`, took the median of the node's clock, the caller's, and the last time on which those two agreed.
A node that begins to lead with a slow clock has no such time, so the token horizon stands in. That lags by all the time that the shard has spent without a leader, and so it votes with the slow clock.
A request that is as late as the node is slow has the same effect, because it seems to confirm the node's clock.
Descent corrects the date within one shard, but [an ancestor on another shard](a-slow-node-dated-a-snapshot-before-its-ancestors.md) is known only as it was when the link was last used.

## How it was fixed

The third clock is now never behind the store's. A node knows that from the `Date` of the store's last reply, carried forward by the monotonic clock. It is
independent of the node's clock and the caller's, a late request cannot set it, and a single node has it too, which the other nodes' clocks would not give.
The store tells whole seconds, so when it outvotes the node, the caller's time wins if it is later by no more than two seconds.

## Limits

The store's clock counts as one of the clocks. If it is ahead and the node's or the caller's is too, a snapshot is dated in the future.

## Review

A second engineer worked through a store whose clock is the only wrong one, by reading. If it is behind, the carried time wins. If it is ahead, the median is the later of the node's and the caller's, which are both right.
