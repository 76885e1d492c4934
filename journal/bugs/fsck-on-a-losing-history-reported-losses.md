# fsck on a losing history reported losses

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFsckOnALosingHistoryReportsNoLoss` in `internal/collector`, `TestTheSampleOfALosingHistoryReportsNoLoss` in `internal/collector`, `TestNoFindingIsConfirmedOnceAnotherHistoryOwnsTheBucket` in `internal/recoverer`
- **Cost:** Where answers wait for the store, an `fsck` that has found a problem gets `unavailable` while the ownership record cannot be written; on any shard it must be able to read that record.
- **Found by:** The simulation.

## How it showed

In seed 6286 of `TestASecondHistoryGivesNoWrongAnswer`, a history had lost the ownership record and did not know yet. Its `fsck` reported as
missing the layers that the winner had rightly deleted. Nothing was lost, but the answer was wrong.

## What caused it

The report of `fsck` left the shard without waiting for the record, as other answers do (I15).

## How it was fixed

A check that has found a problem in the rows or the bucket confirms the record before it answers.

That now covers the reading of a sample too. And the check first reads the records, so it also holds for a shard whose answers do not wait for the store.
A winner replaces the record before it deletes, so a record that is still this history's after a loss was seen shows that no winner caused it.

## Limits

Status does not wait for the record, because it must work while the store does not. So a losing history may show its alarm for such layers until its next round, about a second later, and then also says that another history owns the bucket.
The alarm is true: the objects are gone, and this history must not publish on top of them.

## Review

A second engineer read `Confirm` beside a round that writes the record at the same time, and found no false alarm and no shortened wait.
