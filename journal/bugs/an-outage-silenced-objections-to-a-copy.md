# Nodes that have lost the first bucket do not object to a node on a copy

- **Bugs:** outage-silences-objections
- **Status:** fixed
- **Tests:** `TestNodesThatHaveLostTheFirstBucketObjectToACopyOfTheSecond` in `internal/store`
- **Cost:** None.
- **Found by:** A tester (a model) of [another fix](a-restart-without-a-further-bucket.md).

## How it showed

The first of two buckets went down. One node of three restarted, and its unchanged address led to a copy of both. It took the shards, confirmed calls on the copy, and displaced the other two nodes.
All disks were then wiped. After `recover` from the real buckets, nine of ten confirmed deletions were undone. cb26539d has this too.

## What caused it

A peer gave up on a probe at the first bucket that failed. So it counted as silent, although its second bucket would have shown the difference.

## How it was fixed

A peer looks for the probe in all its buckets side by side, and objects as soon as one lacks it. In the same run, no head then went to the copy, and nothing was lost.
Going on to the next bucket after a failure would be simpler, but one that hangs would use up the time for the answer.

## What is left

A node whose only copy is of the bucket that its peers have lost gets no objection, as with a single bucket.

## Review

A tester (a model) restarted an honest node while either bucket failed, hung or was slow for its peers, also beside nodes of cb26539d. No peer objected.

Peers do object if their store answers `NoSuchKey` to reads and writes alike, as those of cb26539d do. That ended about a second after the fault.
It stays so, because silence after a failed write would also silence a peer whose real bucket is full.

By reading: if both buckets lack the probe, the quicker one decides whether the objection counts as that of a node at work. That can differ only for a peer that has compared one bucket alone.
