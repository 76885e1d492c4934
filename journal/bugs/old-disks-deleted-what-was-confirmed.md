# Slightly old disks deleted what was confirmed

- **Bugs:** C1, C3, C11, C12
- **Status:** fixed
- **Tests:** `TestSlightlyOldDisksDeleteNothing` in `test`, `TestThreeSlightlyOldDisksDeleteNothing` in `test`, `TestShardsAgreeAgainAfterLostCommits` in `test`, `TestOnlyAnUncleanStopPausesDeletion` in `test`, `TestASecondHistoryGivesNoWrongAnswer` in `lab/sim`, `TestASecondHistoryOfAReplicatedShardDeletesNothingConfirmed` in `lab/sim`, `TestTheRoundsGoOnWhereTheLastLeaderStopped` in `internal/recoverer`
- **Cost:** With one visible copy or PostgreSQL, every call waits for a PUT to each bucket and fails while one is down; a replicated shard deletes nothing after an unclean stop until an operator resumes it; the first answer after a crash takes over 3 s; idle shards write their record every second, not every ten; the state row and the record have new fields; each step of a recovery's rounds takes one more commit, of a new row.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

All of a shard's disks were rolled back by a few seconds, or a lagging standby was promoted. The shard took the ownership record for its own, and deleted the layers
under confirmed holds and snapshots, while `status` said that all was well. It also forgot tokens, names and fences. If it did notice the loss, it paused, but the
shards were never made to agree again.

## What caused it

A shard answered first, and wrote its record up to 10 s later. After a cold start it answered for 30 s or more without writing one. So the record could not tell
whether a set of disks had everything that was confirmed. A search for traces found only lost uploads and links, because a pin leaves none.

If a pin touches only the nodes' disks, a crash and a rollback leave the same disks and the same bucket. So either the pin waits for the bucket, or deletion waits for an operator.

## How it was fixed

A shard does the one or the other (I15), and the search and the poll of the other shards are gone.

- With PostgreSQL or fewer than three voters, every decision whose result leaves the shard prepares a record, and `ownership.Answer` waits for it. One conditional PUT serves all who wait.
  Reads and refusals wait too, because a caller acts on those as well. Such records are marked as complete.
- Otherwise a cold start under a record that is neither complete nor final pauses deletion, and runs the rounds of a recovery without stopping grants.
  `gc resume --unclean-stop` ends that pause and no other.

The record decides on the pause, and answers wait while a complete or final record may stand. So the setting and the number of voters can change at any time.
No shard answers or condemns between a cold start and its first write, and that wait is now 3 s.

The rounds at first began again whenever the shard that ran them changed its leader, so on an overloaded cluster they could take minutes. That shard now stores their progress after each step.

Old disks of a replicated shard can still give wrong answers. That is [a bug of its own, and is open](all-disks-of-a-replicated-shard-go-back.md).

## Limits

A copy can win a shard whose original is down, even while the original's other shards run. To the bucket, that is the same as moving the shard's disks to another machine. The copy has every answered commit, or else stops or pauses,
so it deletes only what its own callers give up. The original finds a foreign record when it returns, and stops.

A missing layer keeps the pause from being ended, because the lost commits may have sealed it, and the rest of its chain would be deleted. The refusal names both ways out: put the object back, or run `gc accept-loss`.
`TestOldDisksThatLackALinksParentStopDeleting` takes the second.

A forgotten pause fills the bucket, which is the recorded cost of the fix. Collecting the layers that were made after the cold start would prevent most of that, and looks safe: their serials are from a block that no lost commit knows (I14).
A throwaway change let `Condemn` take only serials from `Recovery.Before` on, and let the sweepers run during this one pause. `TestRestarts` and the simulation of replicated rollbacks found nothing in
1,000 schedules each, and in 170 of the latter a new layer was deleted during the pause. It was not kept, for want of time to check the rest: the older layers' proposals must wait and not be dropped,
the full mark and orphan objects must follow the same rule, and every test and document that takes a paused shard to delete nothing must change. Retention would still wait.

## Review

A second engineer read every decision and read of a shard for results that leave it without a record, and every deletion for a way past the pause. No deletion got past it, and `gc resume --unclean-stop` ended nothing else.
Some [results and the fence agent](some-results-left-a-shard-before-its-record.md) did get past, and [readers could starve retention](readers-starved-retention-on-a-slow-store.md).
The test of moving leaders had come to begin only after the wait, and now begins before it; it and the test of a copy also run with the default setting.

The simulation took an alarm for false when a history that had lost the record missed a layer that the winner had deleted. That alarm is true, and only that case is now allowed.
A second reader found that the excuse cannot go (seed 348), and narrowed it: another history must have sent a DELETE for every layer that is marked as missing, and not only for the last.
