# IDs were issued again after a rollback of catalog and bucket

- **Bugs:** K2
- **Status:** fixed
- **Tests:** `TestARollbackOfCatalogAndBucketIssuesNoIDAgain` in `test`, `TestHolderNumbersThatWereLeftOutTakeFewCalls` in `internal/recoverer`, `TestHolderNumbersThatWereLeftOutTakeNoMemory` in `internal/server/auth`
- **Cost:** Each cold start uses up about 8 blocks of serials and 10,000 holder numbers, and a node that starts reads two bytes for each of those numbers.

## How it showed

A machine with both a node and the local store was restored from its backup. Then 99 of one tenant's 100 snapshot IDs were issued again, so she read and deleted another
tenant's snapshots. Two hosts got the same holder.

## What caused it

An epoch claimed the lowest free block, and began at its first ID. The claims are in the bucket, and were rolled back too.

## How it was fixed

Nothing survives such a rollback, so only chance can keep the IDs apart. A clock would too, but one wrong clock would use them up. The first claim after a cold start skips up to 15 blocks,
and every epoch begins at a random place in the first quarter of its block. A claim of holder numbers skips up to 3 blocks and 3,071 numbers.

## What is left

Holder numbers have 32 bits, and every node reads a list of them, so their gaps must be small. If *n* hosts had registered in the lost time, and as many register afterwards, two share
a holder about once in 6,000 ÷ *n* rollbacks. Closing that needs a longer holder ID.

## Review

A second engineer tried a gap as large as a hundred cold starts leave. A node that started then needed 4,099 calls, each with a commit, before it knew the host of a new holder, and kept an entry for every number.
A page now passes over 65,536 unused numbers with one scan, and nodes keep only the numbers that have hosts. The chance of a shared holder remains.
