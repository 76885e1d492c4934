# IDs were issued again after a rollback of catalog and bucket

- **Bugs:** K2
- **Status:** fixed
- **Tests:** `TestARollbackOfCatalogAndBucketIssuesNoIDAgain` in `test`
- **Cost:** Each cold start uses up about 8 blocks of serials and 10,000 holder numbers, and every node with a credential keeps an empty entry for each of those numbers.

## How it showed

A machine with both a node and the local store was restored from its backup. Then 99 of one tenant's 100 snapshot IDs were issued again, so she read and deleted another
tenant's snapshots. Two hosts got the same holder.

## What caused it

An epoch claimed the lowest free block, and began at its first ID. The claims are in the bucket, and were rolled back too.

## How it was fixed

Nothing survives such a rollback, so only chance can keep the IDs apart. A clock would too, but one wrong clock would use them up. The first claim after a cold start skips up to 15 blocks,
and every epoch begins at a random place in the first quarter of its block. A claim of holder numbers skips up to 3 blocks and 3,071 numbers.

## What is left

Holder numbers are dense, because every node keeps a list of them, so their gaps must be small. If *n* hosts had registered in the lost time, and as many register afterwards, two share
a holder about once in 6,000 ÷ *n* rollbacks. Closing that needs a longer holder ID.
