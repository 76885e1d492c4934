# A leader that can read the bucket, but not write it, keeps its shards

- **Bugs:** leader-that-cannot-write-stays
- **Status:** fixed
- **Tests:** `TestALeaderThatCanOnlyReadTheBucketHandsOver` in `test`
- **Cost:** If no node can write, a shard may move once to each node that has not yet noticed.
- **Found by:** A model that tested cb26539d.

## How it showed

One node of three got 503 for each PUT. It stayed the leader, and no push succeeded in 75 s.

## What caused it

A node's fitness went by reads of the marker and by requests for layers. Its own writes did not count.

## How it was fixed

A write that gets no answer from the store has the monitor write a probe every 2 s, until one is answered. Meanwhile the node is unfit, and hands over after about 15 s.
Counting the failed heads themselves would not do: the node writes none after the handover, so it would seem well, and get its shards back.
A failed condition and a full bucket are answers, which every node would get, so they move nothing.
