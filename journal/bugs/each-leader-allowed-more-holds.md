# Each new leader let a stolen host make as many holds again

- **Bugs:** K56
- **Status:** fixed
- **Tests:** `TestANewLeaderAllowsAThiefNoMoreHolds` in `test`
- **Cost:** Each leader reads a busy host's holds once.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A host was refused at 3,020 holds, and had 6,038 under a new leader.

## What caused it

The tally is in memory, and began from nothing.

## How it was fixed

Once a caller has asked a leader for a 64th of the limit, that leader counts the holds of all the caller's holders. It does not count at the first request, since every host calls just after a failover, when the cache is cold.

A count also includes the requests that are being decided (`TestACountDoesNotMissTheRequestsThatAreUnderWay` in `internal/shard`).

## Limits

Each new leader allows 256 KiB more before it counts, which is the bound that the guide states. A host cannot cause a change of leader, and it takes 64 of them to double its share.

## Review

A second engineer read the change and found no fault. No new test was tried.
