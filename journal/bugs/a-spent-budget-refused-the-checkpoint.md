# A spent budget refused the checkpoint that would free it

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeThatHasSpentItsBudgetCanBeCheckpointed` in `internal/agent`, `TestTheReserveIsBoundedAndEnds` in `volume/overlay`
- **Cost:** A volume's maps and changed files can take half as much again as their budget.

## How it showed

A volume had reached the budget for its maps, and its errors said to take a checkpoint. A checkpoint of Firecracker then failed with `ENOSPC`, and so did one with `--no-vm`. If a file had a dirty shared mapping, the checkpoint lost those pages, and the volume could not be checkpointed again.

## What caused it

The [budget](nothing-bounded-what-one-volume-cost.md) spared only changes to frozen generations. But Firecracker's state and memory, the state that `--no-vm` keeps, and the pages of mappings are all written to the newest generation.

## How it was fixed

The budget has a reserve of half its size. It is open during a capture, and during the writeback of a mapping.

## What is left

Other writes to the same volume can use the reserve while it is open. A volume that spends the reserve too is in the same state as before, and a mapping's pages are then lost as on a full disk.
