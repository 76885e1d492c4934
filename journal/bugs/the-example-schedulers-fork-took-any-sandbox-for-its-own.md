# The example scheduler's `fork` took any sandbox for its own

- **Status:** fixed
- **Found by:** A model, by reading. Another reproduced it.
- **Tests:** `TestARepeatedForkTakesNoOtherSandboxForItsOwn` in `internal/agent`
- **Cost:** A repeat fails with `already_exists` once the fork has a checkpoint, or if it began from something that is not, or no longer, one of the original's checkpoints and the original has moved on.

## How it showed

`fork acme/a acme/b` exited 0 while `acme/b` was an unrelated sandbox, with other files.

## Cause

It ignored `already_exists`, so that a run that was killed could be repeated. The catalog accepts such a repeat by itself only while the original has the same head.

## Fix

The refusal stands, unless the other sandbox's head is a checkpoint of the original. It is then a fork that has saved nothing. With no state, the scheduler cannot tell how long ago that was made.
