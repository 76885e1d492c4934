# The monitor missed faults that spare the marker

- **Bugs:** K6, K29
- **Status:** fixed
- **Tests:** `TestALeaderThatCannotDeleteHandsOver` in `test`, `TestALeaderThatCannotSealHandsOver` and `TestStatusReportsARuleThatWillExpireLayers` in `test`, `TestARoleThatHasLostOneKindOfWriteMakesItsNodeUnusable` in `internal/store`
- **Cost:** One more read a minute for each node and bucket, and four more requests in the poll after a request for a layer has failed.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

The store refused one node's requests under `layers/`. It kept its shards, on which nothing was published. And a lifecycle rule was about to expire every layer.
In both cases `status` said that all is well.

## What caused it

The poll read only the marker, and only `doctor` read the lifecycle rules.

## How it was fixed

After an unclear answer about a layer, the poll sends a HEAD and a GET for an absent key beside it, until both get a 404. Meanwhile the bucket counts as
unreachable. The real layer's errors do not count, since one bad object would then make every node unfit.
The monitor reads the rules every minute, and reports `bucket_lifecycle_rule`.

The poll does the same for writes. After an upload has failed to arrive, it sends a PUT whose condition cannot hold, and after a DELETE was denied, the DELETE of an absent key. A denial of either makes the node unfit.

## Limits

A role that may not read the lifecycle rules cannot warn of them. The guide to stores says to run `doctor` with a key that may.

## Review

A second engineer read the polls, and found no other fault than that of the writes.
A third denied one node's DELETEs in a real cluster, and its shard moved. The probe of PUTs has run only against a fake bucket.
