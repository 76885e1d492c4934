# IDs were issued again after a rollback of catalog and bucket

- **Bugs:** K2
- **Status:** fixed
- **Tests:** `TestARollbackOfCatalogAndBucketIssuesNoIDAgain` in `test`, `TestHolderNumbersThatWereLeftOutTakeFewCalls` in `internal/recoverer`, `TestHolderNumbersThatWereLeftOutTakeNoMemory` in `internal/server/auth`, `TestAHolderThatARollbackHasLostIsRecalledBeforeItHolds` in `test`, `TestTwoHostsNeverShareAHolderAfterARollback` in `internal/recoverer`, `TestAHolderWhoseNumberHasGoneToAnotherHostIsNotFound` in `internal/server/auth`
- **Cost:** Each cold start uses up about 8 blocks of serials and 10,000 holder numbers, and a node that starts reads two bytes for each of those numbers; the rows of holds and holders have up to six more bytes, and a holder's signature has 40 secret bits instead of 72.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A machine with both a node and the local store was restored from its backup. Then 99 of one tenant's 100 snapshot IDs were issued again, so she read and deleted another
tenant's snapshots. Two hosts got the same holder.

## What caused it

An epoch claimed the lowest free block, and began at its first ID. The claims are in the bucket, and were rolled back too.

## How it was fixed

Nothing survives such a rollback, so only chance can keep the IDs apart. A clock would too, but one wrong clock would use them up. The first claim after a cold start skips up to 15 blocks,
and every epoch begins at a random place in the first quarter of its block. A claim of holder numbers skips up to 3 blocks and 3,071 numbers.

Holder numbers have only 32 bits, so one is still issued again about once in 6,000 ÷ *n* rollbacks, with *n* hosts. So four bytes of a holder's signature are now a tag: a hash of its machine, and one of its host and boot.
Shard 0 refuses a heartbeat or a fence whose tag is not that of its row. Every shard refuses a holder whose number its node's list of hosts gives to another machine.
The host gets `not_found`, and registers again. If shard 0 has yet to issue that number, it is reminded of the holder, and skips the number.
We first refused such a holder too, but the audit showed that a forced start leaves some, whose holds must still be listed. New holders get tags only [once every node has been upgraded](a-host-that-registered-during-an-upgrade-was-refused.md).

## Limits

Nothing survives such a rollback, so chance cannot be done without: two machines have the same hash once in 65,536 times. Holders from before the upgrade have no tag until their hosts reboot, and only their heartbeats and fences are told from newer ones, which is [an open bug](a-holder-with-no-tag-can-share-its-number.md).
The other shards go by a list of hosts, and a holder that is newer than that [waits for shard 0](a-lost-holder-passed-while-shard-0-was-down.md). Under TLS, a request that cites a hold of the lost holder is denied once another machine has its number.

The 40 bits guard against mistakes, and are no credential: without TLS anybody can list the IDs, and with it a host can act only under its own numbers. A host that guessed one, in 2³⁹ calls on average,
would get a second home, where it could use a grant once more. A tag that any shard can read must take its bits from the signature, unless IDs grow, and earlier SDKs would refuse those.

## Review

A second engineer tried a gap as large as a hundred cold starts leave. A node that started then needed 4,099 calls, each with a commit, before it knew the host of a new holder, and kept an entry for every number.
A page now passes over 65,536 unused numbers with one scan, and nodes keep only the numbers that have hosts.

A third engineer saw the tests of skipped numbers and of guessed IDs fail without their fixes, and staged an upgrade, in which a tag came too early.
