# The runbook starts new nodes that the bucket refuses

- **Bugs:** new-founders
- **Status:** fixed
- **Tests:** `TestNodesAtNewAddressesRecoverWithTheOldFounders` in `test`
- **Cost:** None.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

With no node left, the runbook asked for new ones with the same stores and master key. At new URLs they exited with `wrong bucket`.

## What caused it

The bucket admits only nodes that name its founders.

## How it was fixed

The runbook and the error now say to keep `founders`, and to list the new nodes under `join`. The error names the founders, so the bucket and the key are still enough.

## What is left

Nothing is known.
