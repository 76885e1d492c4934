# While a further bucket is down, a change of leader stops `AddLayers`

- **Bugs:** new-leader-without-a-further-bucket
- **Status:** fixed
- **Tests:** `TestLayersAreAddedAfterAChangeOfLeaderWhileAFurtherBucketIsDown` in `test`
- **Cost:** None.
- **Found by:** A model that tested two fixes together.

## How it showed

Under `wait_for_store = "never"`, a new leader added layers while both of two buckets were down, but not while only the second was.

## What caused it

A claim of IDs needs every bucket. But an epoch [kept its predecessor's block](a-new-leader-in-an-outage-added-nothing.md) only if it could not write its head, and [rule G23](a-further-bucket-stopped-every-shard.md) lets it write that.

## How it was fixed

The outage of any bucket now counts, as it does for seals. The simulation now has both rules turned on.
