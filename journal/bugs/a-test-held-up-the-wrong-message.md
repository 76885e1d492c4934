# A test held up the wrong message

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASlowMessageDeletesNoSnapshotThatWasSeenToBeTheLast` in `test`
- **Cost:** None.
- **Found by:** The test itself, which failed once in `make test`.

## How it showed

In the case `SquashsLastCheck`, the original was deleted although the test thought that it was holding up the squash's last check.

## What caused it

The test holds up any reply to `ConfirmSuccessors`, and the task that ends reserves makes that call too. By reading, the test caught one of those, while the squash needed no message and rightly finished. The failure was not reproduced.

## How it was fixed

The test's proxy lets that task's calls pass. Its assertions and limits are unchanged. No second engineer has checked this yet.
