# A slow node dated a snapshot before one of its ancestor

- **Bugs:** F8
- **Status:** fixed
- **Tests:** `TestASnapshotIsYoungerThanThoseOfAllItsAncestors` in `test`
- **Cost:** A publish reads the rows of its whole chain, up to 60, where it used to stop at the first that had had a snapshot.

## How it showed

A root was published again after its child. With a node that was 0.9 s slow, a grandchild was then dated before that snapshot.

## What caused it

`policy.LastPublished` stopped at the nearest ancestor that had had a snapshot. And a slow node had two of the three votes on the time, because it had set the carried time too.

## How it was fixed

`LastPublished` takes the latest time of the whole chain. The carried time never takes a step back of more than a second, and a caller's time wins if it is later than the median by no more than that.

## What is left

An ancestor on another shard is known only as it was when the link was last used. If it is published again under a clock that is fast by less than a second,
a descendant can be dated that much before it. Nothing is deleted because of that.

## Review

A second engineer read the three clocks' median against late requests, a new leader and a clock that is put right, and found no order that deletes anything.
