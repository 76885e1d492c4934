# Undoing a salvage took the rows of a run that had been killed

- **Bugs:** undo-takes-killed-run
- **Status:** fixed
- **Tests:** `TestASalvageThatTookTwoRunsCanBeUndone` in `test`
- **Cost:** None.

## How it showed

A run was killed after it had written a base, and a second run finished. The time that undoes the salvage was later than that base, so the undoing started from it and brought nothing back.

## The fix

A search ignores the first salvage that was unfinished at the chosen time, and not only one that is unfinished now. A second run's head also names the old bases, as a first run's does.
