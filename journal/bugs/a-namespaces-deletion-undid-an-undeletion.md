# `namespace delete --now` undid an undeletion

- **Bugs:** held-up-namespace-deletion
- **Status:** fixed in 0.4; see the last section
- **Found by:** A model that followed a lead, and a tester (a model).
- **Tests:** `TestANamespacesDeletionSparesWhatComesBackFromTheTrashThatItHasFound` in `test`. `TestAHeldUpDeletionOfANamespaceUndoesNoUndeletion` shows what is left.
- **Cost:** Such a deletion fails with `snapshot_undeleted` or `sandbox_moved`, and must be run again.

## How it showed

A snapshot was in the trash, and somebody undeleted it while a call of `namespace delete --now` was on its way. The command destroyed it.
If the call before had found it in the trash, the command even listed it as left. A sandbox and a checkpoint fared the same.

## Cause

The deletion empties the trash, and then deletes whatever is live. The purge from the trash was rightly refused, but the later stage found the snapshot among the live ones, with its new count of undeletions.

## Fix

A page of the trash that meets such a refusal ends the deletion with an error. A node of cb26539d still goes on.
Taking the live ones first would spare them without an error. But nodes of two versions would read a page's stage differently, and skip some.

## What is left

An undeletion that comes before the trash is listed, as while the first call is held up, is not noticed. The deletion takes that snapshot as it takes one that is published meanwhile. So it does without `--now`, but into the trash.
The calls of such a deletion are the same as those of one that began after the undeletion, which must delete it. So each request needs the deletion's age, to compare with [the undeletion's](a-held-up-purge-undoes-an-undeletion.md). That is a change of protocol.

A check by the command line before its first call leaves the same gap after it. A client that opened the page tokens could check each entry, but would depend on their format, and make several reads for each sandbox.

## In 0.4

The deletion leaves whatever has been undeleted, and lists it with its count. See [late requests](../late-requests.md).
