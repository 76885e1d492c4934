# An interrupted squash called its snapshot gone

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACommandThatARestoreInterruptsDoesNotCallItsSnapshotGone` and `TestAPushWhoseLayerIsLostDoesNotCallItsParentGone` in `test`
- **Cost:** A command that takes holds of its own exits with 1, and no longer with 3, if its holder is unknown. A squash that fails with `not_found` makes up to two more requests.
- **Found by:** The promise check.

## How it showed

A restore or a forced start came in the middle of a `squash`, which exited with 3, "it does not exist, or was deleted". The snapshot was still there. A script that believed the code would have forgotten it.

## What caused it

Every `not_found` became code 3. But the catalog had lost only the command's holder, its new layer or its copy.

## How it was fixed

An unknown holder is code 1 for every command that takes holds of its own, with the advice to run it again. Once a squash has its hold, it turns `not_found` into code 3 only if the cluster confirms that the snapshot, or the one in `--onto`, is gone.

The promise check had excused codes 3 and 4 during a loss, so it accused the new code 1. It now excuses that code with this advice, during a loss only, and accuses code 3 for an unknown holder.
By that rule, the record that showed the bug has four violations, and a run with the same seed after the fix has none.
A `push` that gets `not_found` once it holds its parent exits with 1 too. Its test has a proxy give that answer, and failed without the fix.
