# A rolling restart while a further bucket is down stops every shard

- **Bugs:** restart-without-a-further-bucket
- **Status:** fixed
- **Tests:** `TestARollingRestartWhileABucketIsDownLeavesTheOtherBucketsShardServing` in `test`, `TestANodeThatStartsWhileAFurtherBucketIsDownWritesHeads` in `internal/store`, `TestWhileAFurtherBucketIsDownOnlyTheSharedBucketGetsHeads` in `internal/store`
- **Cost:** A node that starts in such an outage probes its peers once for each bucket.
- **Found by:** A model that tested [rule G23](a-further-bucket-stopped-every-shard.md).

## How it showed

With the second of two buckets down, three nodes were restarted in turn. `node may-stop` and `/readyz` allowed each step. After the last, `SetName` got `unavailable`.

## What caused it

A node wrote nothing until every bucket had passed its check since the node started, and it had compared them all with its peers'. It votes meanwhile, so it counts as ready.

## How it was fixed

While there is no verdict for all buckets, a node compares each one that has passed its check by itself. If the peers share that bucket, it takes heads and logs. Layers still need all buckets.

The node must have checked the same addresses in an earlier run, and no bucket may be foreign. A node that has been given other buckets waits for all of them, as before.
Even a leader needs the vote of one peer. The bucket's index is in the probe's name, and not in a new field: cb26539d would ignore a field and object, but it refuses the name, and so has no vote.

The first attempt failed its own test. A leader on a copy was rightly refused during the outage. But it was the first to check the bucket that came back, found its peers unable to answer, and displaced them.
Now a peer objects to any bucket that differs, even while it cannot use another, and an objection to one bucket stands while its peer is silent.

Having `node may-stop` spare the last voter that can write was the other option. It would not help after a crash.

## What is left

The record of a salvage is in the first bucket. A node of the old cluster that starts without that bucket learns of the salvage only from the heads, as one that has been frozen does.

## Review

A tester (a model) started the old cluster without the first bucket, after a salvage and after a recovery. It answered nothing, and wrote only probes. One that ran through a forced salvage lost none of 120 deletions, and then refused pins.
One node on a copy wrote no head if its peers had restarted in the outage. Peers that had not [failed to object](an-outage-silenced-objections-to-a-copy.md), which is fixed.

Two nodes on one copy outvoted the third once that restarted. That is the known limit of nodes that vouch for each other. But no record counts as written during the outage, so none betrays a copy that was made in it.
