# A slow node dated a snapshot before one of its ancestor

- **Bugs:** F8
- **Status:** fixed
- **Tests:** `TestASnapshotIsYoungerThanThoseOfAllItsAncestors` and `TestASnapshotIsYoungerThanThoseOfItsAncestorsOnOtherShards` in `test`
- **Cost:** A publish reads the rows of its whole chain, up to 60, where it used to stop at the first that had had a snapshot, and looks for descendants of its head; if some may be on another shard, its answer waits 1.1 s.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A root was published again after its child. With a node that was 0.9 s slow, a grandchild was then dated before that snapshot.

## What caused it

`policy.LastPublished` stopped at the nearest ancestor that had had a snapshot. And a slow node had two of the three votes on the time, because it had set the carried time too.

## How it was fixed

`LastPublished` takes the latest time of the whole chain. The carried time never takes a step back of more than a second, and a caller's time wins if it is later than the median by no more than that.

An ancestor on another shard is known only as it was when the link was last used, and one wrong clock can date its next snapshot up to a second ahead.
Asking its shard at each publish would make every fork depend on two shards. So the rare publish of a layer that already has descendants elsewhere waits instead:
it is confirmed only once its date has passed (`Shard.WaitBeforeConfirming`).

## Review

A second engineer read the three clocks' median against late requests, a new leader and a clock that is put right, and found no order that deletes anything.
