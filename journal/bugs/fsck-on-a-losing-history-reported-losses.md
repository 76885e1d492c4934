# fsck on a losing history reported losses

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFsckOnALosingHistoryReportsNoLoss` in `lab/sim`
- **Cost:** Where answers wait for the store, an `fsck` that has found a problem gets `unavailable` while the ownership record cannot be written.

## How it showed

In seed 6286 of `TestASecondHistoryGivesNoWrongAnswer`, a history had lost the ownership record and did not know yet. Its `fsck` reported as
missing the layers that the winner had rightly deleted. Nothing was lost, but the answer was wrong.

## What caused it

The report of `fsck` left the shard without waiting for the record, as other answers do (I15).

## How it was fixed

A check that has found a problem in the rows or the bucket confirms the record before it answers.

## What is left

Status does not wait for the record, because it must work while the store does not. So a losing history may show an alarm for such layers until it
reads the winner's record. Neither does a problem that only the later reading of a sample finds. A shard whose answers do not wait for the store knows only what its last round has shown.
