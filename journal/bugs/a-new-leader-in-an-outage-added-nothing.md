# While the bucket is down, a change of leader stops `AddLayers`

- **Bugs:** new-leader-in-an-outage-adds-nothing
- **Status:** fixed
- **Tests:** `TestLayersAreAddedAfterAChangeOfLeaderWhileTheBucketIsDown` in `test`
- **Cost:** Under `wait_for_store = "never"`, such a leader's layer IDs are unique by the argument for holds, and not by a claim of their own.
- **Found by:** A model that tested cb26539d.

## How it showed

Under `wait_for_store = "never"`, a pause of 2 s during an outage stopped `AddLayers` until the store was back.

## What caused it

Layers took their IDs only from a block that their own epoch had claimed in the bucket.

## How it was fixed

Under that setting, an epoch that has failed twice to write its head goes on in its predecessor's block, as holds do. The model `serial` checks that rule. The epoch still claims a block as soon as it can.
A shard that has started cold does not go on, and nor does one whose records were stale, missing or foreign.

A spare block that is claimed ahead [was rejected earlier](../deleting-needs-proof.md), and would last for only one change of leader.
