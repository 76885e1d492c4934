# After a reboot, suspend named a snapshot older than the last checkpoint

- **Status:** fixed
- **Tests:** `TestARebootKeepsOnlyTheAnswersThatAreStillRight` in `internal/agent`
- **Cost:** One more sync of the volume's record for each suspension.
- **Found by:** A model that tested cb26539d.

## How it showed

A suspension failed, the volume took a checkpoint, and the host rebooted. `suspend` then printed the failed call's snapshot.

## What caused it

Only a close removed a stale note, and a reboot drops a volume without a close.

## How it was fixed

A suspension is now a mark on the last checkpoint's receipt, in the volume's record, so the next checkpoint replaces it. A close and a reboot keep receipts through one function, which keeps the mark only if nothing has changed since. [Receipts](../receipts.md) has the design.
