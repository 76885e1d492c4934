# With several buckets, reads of small layers can take all of a slow one's connections for seals

- **Bugs:** KJ53
- **Status:** fixed
- **Tests:** `TestReadsOfSmallLayersLeaveSealsConnectionsInEachBucket` in `internal/store/s3`
- **Cost:** With several buckets, fewer small layers are read from each at once.
- **Found by:** A model that read the code.

## How it showed

Only in a unit test. One of 64 buckets left its GETs unanswered, and a seal's glance at it got no connection.

## What caused it

The buckets divide the node's connections, but the reads of small layers had one bound for the node: half of what a single bucket would have.

## How it was fixed

Each bucket bounds those reads itself, at half of its own connections.

## What is left

The same reading noted that a batched call reads from the database while PostgreSQL's mirror loads, and delays its batch. Those reads have a timeout, and end with the loading. That was not run, and is unchanged.
