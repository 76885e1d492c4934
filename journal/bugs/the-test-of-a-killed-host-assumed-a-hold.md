# The test of a killed host assumed that a VM had a hold

- **Bugs:** new
- **Status:** fixed
- **Tests:** `KilledHostAgent` in `test`
- **Cost:** None.
- **Found by:** The test itself, which failed now and then.

## How it showed

On a busy machine the test failed in 12 of 75 runs, with "did not expect the agent to leave nothing behind".

## What caused it

That line is a precondition. The stand-in's 16 goroutines share their commits and so move in step, and the kill could land when all had released their holds.

## How it was fixed

The stand-in takes one more hold, which it never releases, before it says that it has started. No assertion has changed.

## Review

The new hold also counted towards the five that the test awaits before each kill, so the kill could come at a lighter load. A second engineer left it out of that count.
