# A test waited in vain for a root on a busy shard

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACopyOfTheBucketWithoutRecordsGetsNoLayers` in `test`
- **Cost:** None. The fault was the test's.
- **Found by:** a run of the tests on an overloaded machine

## How it showed

The helper `publishOnEveryShard` published new roots for a minute, and one shard got none of them.

## What caused it

A shard [forwards a root](../forwarding.md) only if both shards are idle, or if it has 1.3 times the other's backlog or twice its layers. On an overloaded machine, background work alone keeps a shard from counting as idle,
so a holder's shard that is quicker than the other forwards only by size. But the helper deleted each surplus snapshot at once, which kept that shard from growing.

The failure itself did not come again, so this cause is inferred. In twelve runs on one overloaded core, this rule held back 278 of about 1,500 forwards, and up to ten in a row for one shard.

## How it was fixed

The helper deletes its surplus snapshots only when every shard has a root. The holder's shard then grows until it must forward. No limit or check has changed.
