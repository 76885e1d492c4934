# Full disks paused deletion until an operator came

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestProcessesVouchForTheLogsThatTheyHaveKept` and `TestAProcessDoesNotVouchForALogThatHasGoneBack` in `internal/engine/raft`, `TestAColdStartThatCertainlyLostNothingPausesNothing` in `internal/recoverer`, `TestFullDisks` in `lab/torture`, `TestFullDisks` in `lab/sim`
- **Cost:** The nodes' reports have a new field, and the state row a new flag. The first epoch after such a start can wait up to 3 s for those reports.
- **Found by:** `make hardship`.

## How it showed

`TestFullDisks` of `make hardship` failed at 5afa8e0 with 2,005 violations. After the disks of all nodes had been full and were freed, every shard said that it had started after an unclean stop, and deleted nothing.
Promise 38 says that a full disk ends by itself.

## What caused it

A full disk stops a replica, and its process opens it again later. If a majority does so, that is a cold start. Since [the fix for old disks](old-disks-deleted-what-was-confirmed.md), every cold start under an ordinary record paused deletion,
because disks cannot show that they are not old.

## How it was fixed

A process can show it. It remembers how much of a replica's log was durable, and compares that when it opens the log again. It reports since which cold start it has lost nothing.
Every commit is on a majority, so none is lost if a majority reports the previous cold start or an earlier one. The new leader then tells the catalog, which leaves out the pause and nothing else.
The shard still waits, reads its records and claims new IDs, because a copy may have run meanwhile. The gate and its terms are unchanged.

## Limits

When in doubt, the shard still pauses. That happens if the new leader's own process is new, if the voters do not report within 3 s, or if the first epoch ends before its first commit.
A log is compared only by its length. So a process would take a longer one for its own, if an operator put the same replica's files from another history under it while it runs.

## Review

A second engineer added this to `lab/model` and `lab/sim`, and found that [a process could vouch for what it had never got back](a-process-vouched-for-a-commit-that-it-never-got-back.md).
With that fixed, the model finds no false report with three or five replicas or one change of members, and the simulation finds none that hides a crash, a copy or old disks.
Restores, forced starts and takeovers were only read; each of them clears the flag. One test failed now and then, because its helper took an earlier failure for the stop of the replica, and was mended.
