# The monitor missed faults that spare the marker

- **Bugs:** K6, K29
- **Status:** fixed
- **Tests:** `TestALeaderThatCannotSealHandsOver` and `TestStatusReportsARuleThatWillExpireLayers` in `test`
- **Cost:** One more read a minute for each node and bucket, and four more requests in the poll after a request for a layer has failed.

## How it showed

The store refused one node's requests under `layers/`. It kept its shards, on which nothing was published. And a lifecycle rule was about to expire every layer.
In both cases `status` said that all is well.

## What caused it

The poll read only the marker, and only `doctor` read the lifecycle rules.

## How it was fixed

After an unclear answer about a layer, the poll sends a HEAD and a GET for an absent key beside it, until both get a 404. Meanwhile the bucket counts as
unreachable. The real layer's errors do not count, since one bad object would then make every node unfit.
The monitor reads the rules every minute, and reports `bucket_lifecycle_rule`.

## What is left

A role that has lost only PUT or DELETE under `layers/` does not make its node unfit. A role that may not read the lifecycle rules gets no warning.

## Review

A second engineer read the polls, and found no fault beyond what is left. That was not attempted.
