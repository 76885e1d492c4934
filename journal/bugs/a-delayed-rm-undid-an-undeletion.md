# A delayed `rm` undid an undeletion

- **Status:** fixed
- **Tests:** `TestAnRmThatWasCutOffUndoesNoUndeletion` in `test`
- **Cost:** `rm` can now get [the SDKs' false refusal](a-new-leader-refused-a-deletion-after-an-undeletion.md) too.
- **Found by:** A tester (a model).

## How it showed

`rm --now --yes` was to purge a snapshot from the trash, and was cut off for 8 s. Halfway through, somebody undeleted the snapshot. The command then destroyed it.

## The cause

It took the count of undeletions from its first read, however late that was answered.

## The fix

It refuses a snapshot whose undeletion may have come more than a second after the command began. An undeletion within that second counts as the earlier of the two. Otherwise a distant caller's `undelete` could make its own next `rm` fail.

[A later fix](a-held-up-purge-undoes-an-undeletion.md) removed that second, and covered sandboxes.
