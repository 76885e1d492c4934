# An earlier version's copy is not known to be one

- **Bugs:** unrecorded-copy
- **Status:** fixed
- **Tests:** `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard`
- **Cost:** After an upgrade, nothing is condemned until every shard has a base.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

A node of an earlier version publishes a squash's copy, and the name moves to it. A rule or an expiry deletes the original before the squash does, and leaves no reserve.
The newest backup has the name on the original, whose layers then go. That breaks promise 42.

## What caused it

[The fix for this race](retention-deleted-an-original-in-the-middle-of-its-squash.md) needs the copy's record of its original, which those nodes did not store.

## What was tried, and what is left

We let the caller's `to_copy` stand in for the record, and the test still failed. Earlier SDKs do not send that, and they are the ones in use while the nodes are upgraded. The change was dropped.
Without it, the move is the same as one to other files. A reserve for every snapshot that has lost a name would keep most pruned snapshots' layers until the next backup, which breaks promise 6.
Not tried: shard 0 could take two snapshots of exactly the same age for copies. That needs a change to the calls between shards.

## How it was fixed in the end

The bucket's log made the mechanism needless, and [it was deleted](../no-more-reserves.md). A recovery now has the copy itself, with its names.
