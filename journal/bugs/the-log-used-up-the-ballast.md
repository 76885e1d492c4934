# The log used up the ballast

- **Bugs:** log-uses-up-ballast
- **Status:** fixed
- **Tests:** `TestTheLastBallastIsKeptForDeletions` in `test`, `TestTheLogLeavesBallastForADeletion` in `internal/store`, `TestALogInAFullBucketStaysNearTheSizeOfItsRows` in `internal/shipper`
- **Cost:** Once a full bucket has only a quarter of its ballast, new pins and names wait for room, and so do restores. Such a bucket also gets more bases.
- **Found by:** A model that reviewed [the trash that never empties early](a-push-that-could-not-fit-emptied-the-trash.md).

## How it showed

A bucket was full, with 1 MiB of ballast where the default is 64. Nine callers pinned, set names and had deletions refused. About 4,500 such calls were answered, and the rest got `unavailable`.
After a short load, `rm --now` took 18 s. After 150 s of load, it still failed a minute later. No data was lost.

## What caused it

Every entry of the log may take ballast, and not only a deletion's. The log gives up its past only behind a new base, and took none before it had 16 MiB.

## How it was fixed

In a full bucket, a log takes a base once it has outgrown the last one and 64 KiB. A small catalog then hardly grows. That now holds only [beyond `log.keep`](a-full-bucket-deleted-the-times-to-go-back-to.md).

When only four of the sixteen pieces are left, a shard undoes each decision that would record a new grant, a name or a refusal. Nodes count the pieces in the bucket, so a new leader knows it too.
The store could not make that choice by itself, since a deletion is shipped only with every entry before it.

Refusing at half of the ballast was proposed. But uploads that pass Ceph's quota together [have taken nearly that much](../full-bucket.md), and restores should go on then.
Allowing only a list of calls was rejected too. A deletion has many steps on several shards, and one that was forgotten would keep the bucket full for good.

A deletion can still wait for the next piece, for as long again as the bucket has been full. That delay keeps late uploads from taking all the room.
Registrations, settings and the first step of each new attempt at a name still add small entries.
