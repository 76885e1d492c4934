# A hold that was not printed stayed

- **Status:** fixed
- **Tests:** `TestAPushThatCannotPrintLeavesNoUnknownHold` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

`push --hold` exited with 1, and nobody knew its hold.

## What caused it

The hold left the journal before the output was flushed.

## How it was fixed

`push`, `pin` and `add` share one function, which flushes, and releases the hold if that fails. It ignores SIGPIPE.
