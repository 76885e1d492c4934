# A background job that kept failing was silent, or held up other items

- **Status:** fixed
- **Tests:** `TestAJobThatKeepsFailingIsAProblemUntilItIsMended` in `internal/server`, `TestDeletionsWithNamesAreFinishedBesideOneThatNeverIs` in `internal/tenancy/retention`
- **Cost:** None.
- **Found by:** A model that read cb26539d.

## How it showed

A shard's scan failed for good, and `status` exited with 0. Reading the other jobs showed two more that always began with the item that had failed: finishing deletions with names, and tidying sandboxes.

## What caused it

A task only logged its errors. Retention alone counted for how long it had failed.

## How it was fixed

`task.Stalls` watches a shard's tasks, and retention uses it too. After ten minutes of failures, `status` shows `job_stalled` with the job and its error. Most jobs pass over a bad item and come back to it, so a success ends the streak only after a minute with no failure.

Deletions that have failed least come first, and the tidying goes on after a sandbox that fails. The files `backlog_test.go` give the jobs a backlog, and an item that they cannot finish.

## What is left

A job that does nothing and returns no error is not noticed in this way.
