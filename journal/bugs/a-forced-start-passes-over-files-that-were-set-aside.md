# A forced start passes over files that were set aside

- **Bugs:** aside-not-forced
- **Status:** open
- **Tests:** `TestAForcedStartCanBeginFromFilesThatWereSetAside` in `internal/engine/raft`
- **Cost:** A loss of the commits that only those files have, after all of a shard's present voters are lost. The files are kept.
- **Found by:** The tester of the fix for a forced start that passed over a learner's log.

## How it showed

A voter is replaced while it is down. Its node then runs without its volume and is given another replica, or returns on an earlier version, so its old files are set aside.
All the present voters are lost, and another disk returns with an older log. `force-start` takes that one, and a snapshot that only the files set aside have is `not_found`.

## What caused it

A node reports only the log of its present replica.

## What was tried, and what is left

The files [are no longer deleted](files-set-aside-were-deleted-after-a-forced-start.md). Not tried: a node could report their log while the shard has no leader, or such a replica could wait at the start gate. Either needs a change to the model of the gate.
