# A change that a restore had interrupted was called hopeless

- **Bugs:** interrupted-change-exit-code
- **Status:** fixed
- **Tests:** `TestAChangeThatARestoreInterruptsCanBeAskedForAgain` in `test`
- **Cost:** A command whose setting is overtaken exits with 1, and no longer with 4.
- **Found by:** The promise check, with seed 49.

## How it showed

`squash` and `name set` were under way when the catalog was restored. They exited with 4, which says that asking again will not help, although a second run succeeded. Nothing was lost.

## What caused it

The restore lost the change's `BeginChange`, so the shard rightly refused the change with `token_expired`. The command line gave that reason the code 4. But each run makes a new token.

## How it was fixed

The command exits with 1, and says to run it again, [as it does if its holder was lost](an-interrupted-squash-called-its-snapshot-gone.md). It does not send the change again by itself, since that might undo somebody's later one.

The promise check allows that answer only between a loss and its acceptance, and only with the code 1. The code 4 is still a violation.
