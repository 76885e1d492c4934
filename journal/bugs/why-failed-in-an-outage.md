# `why SNAPSHOT` fails while the bucket is down

- **Bugs:** why-needs-the-bucket
- **Status:** fixed
- **Tests:** `TestWhyExplainsASnapshotWhileTheBucketIsDown` in `test`
- **Cost:** None.
- **Found by:** A model that tested the lease.

## How it showed

The guarantees say that `why` goes on in an outage. It did so for a layer, but not for a snapshot or a name.

## What caused it

It looked those up with `GetName` and `GetSnapshot`, which need a lease. On a shard whose answers all wait, its other reads waited too.

## How it was fixed

If those calls give no answer, the node asks the shard for the chain alone, which needs no bucket. In an outage, the other reads are made as `status` makes its own. For a snapshot that does not exist, `why` still reports the outage, since a deposed leader must not say that.
