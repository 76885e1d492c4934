# A test held up the wrong message

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASlowMessageDeletesNoSnapshotThatWasSeenToBeTheLast` in `test`
- **Cost:** None.
- **Found by:** The test itself, which failed once in `make test`.

## How it showed

In the case `SquashsLastCheck`, the original was deleted although the test thought that it was holding up the squash's last check.

## What caused it

The test holds up any reply to `ConfirmSuccessors`, and the task that ends reserves makes that call too. The test caught one of those, while the squash needed no message and rightly finished.

## How it was fixed

The test's proxy lets that task's calls pass. Its assertions and limits are unchanged.

## Review

A second engineer reproduced the failure with the old proxy, in 2 of 12 runs of that case alone, and logged every message. Both times the two snapshots' shards had one leader, so the squash had returned
over 100 ms before anything was held up. The message that was held up was that of the task that ends reserves. So the fault was the test's, and not the product's.

With the new proxy, that case passed 40 times in 40, and the whole test 15 times in 15. It is as strict. If readers end no attempt (the mutant `readersEndNoAttempt`), five cases fail in each of three runs, and `SquashsLastCheck` is among them.
That case also fails if a deletion ignores that its attempt has ended.
