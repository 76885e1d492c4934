# A rolling restart while a further bucket is down stops every shard

- **Bugs:** restart-without-a-further-bucket
- **Status:** open
- **Tests:** `TestANodeThatStartsWhileAFurtherBucketIsDownWritesHeads` in `internal/store`
- **Found by:** A model that tested [rule G23](a-further-bucket-stopped-every-shard.md).

## How it showed

With the second of two buckets down, three nodes were restarted in turn. `node may-stop` and `/readyz` allowed each step. After the last, `SetName` got `unavailable`.

## What caused it

A node writes nothing until every bucket has passed its check since the node started, and it has compared its buckets with its peers'. It votes meanwhile, so it counts as ready.

## Why it is open

No fix was tried. Those checks keep a node from writing to the wrong bucket, and would have to give a verdict for each bucket. Or `node may-stop` could spare the last voter that can write, but `GetStatus` lacks that fact.
