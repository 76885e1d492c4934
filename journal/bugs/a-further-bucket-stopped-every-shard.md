# One bucket's outage stops the shards whose logs are in the others

- **Bugs:** further-bucket-stops-all-shards
- **Status:** fixed
- **Tests:** `TestAShardAnswersButDeletesNothingWhileAFurtherBucketIsDown` in `test`
- **Cost:** During such an outage, each write of a head also takes a read, and an idle shard writes its head each second.
- **Found by:** A model that tested the lease.

## How it showed

With two buckets and one of them down, pins with no ticket failed on every shard. After a change of leader, so did all other calls.

## What caused it

A failed poll of the question starts a round, and a round read every bucket. Its failure counted as an outage of the head. That did little harm until such pins waited for the head, and reads needed a lease.

## How it was fixed

Rule G23. If only a further bucket fails, the round judges and replaces the head alone, as the writes between rounds always have. That record never counts as written, so it allows no deletion, no claim and no end of a cold start.
A task of its own watches for the bucket to return, so that no answer waits for one that hangs.

Seals stay refused, because only a recent record betrays a copy of that bucket which lacks a layer. And an epoch that has found a stale or missing record does not go by the head alone.

The simulation was run once with such rounds. It found a final record that was created in a bucket which had not been read. The real store hid that, so the rule moved from there into `ownership`.
