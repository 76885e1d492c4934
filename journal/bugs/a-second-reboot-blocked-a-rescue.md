# A second reboot blocked a rescue for good

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestARescueLeavesAnEarlierOnesSandboxAlone` in `internal/agent`
- **Cost:** The same work can be in two sandboxes.

## How it showed

A host rebooted again while the example scheduler's rescue was being published. Each later `run` and `sweep` got `already_exists`.

## Cause

The rescue began by creating an empty sandbox, which can be repeated only until that has a checkpoint.

## Fix

It takes the next free name. Discarding the volume was not built, since nothing proves that the checkpoint has its files. Nor was saving on top, since somebody may have worked there.
