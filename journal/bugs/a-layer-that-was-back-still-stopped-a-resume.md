# A layer that was back still stopped a resume

- **Status:** fixed
- **Tests:** `TestAcceptLossSparesALayerThatWasPutBack` in `test`, which shows it only by chance
- **Cost:** None known.
- **Found by:** A model that ran the tests.

## How it showed

That test failed once on a busy machine: shard 0 had missing layers just after `gc accept-loss`.

## What caused it

By reading: shard 0 asked about its link's parent before shard 1 had looked for that again. Its own next look came a second later.

## How it was fixed

The command goes round the shards again while their findings fall. It still accepts only what the operator was shown. The order was not forced in a test.
