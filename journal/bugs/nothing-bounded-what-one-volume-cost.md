# Nothing bounded what one volume cost

- **Bugs:** A19
- **Status:** fixed
- **Tests:** `TestScatteredHolesKeepTheAgentWithinItsMemory` in `internal/agent`, `TestScatteredChangesMeetABudget`, `TestOneOverlayLeavesDescriptorsForOthers` and `TestManyFilesDoNotFillTheTmpfs` in `volume/overlay`
- **Cost:** A volume gets `ENOSPC` until its next checkpoint once it has touched about 2 TiB (by default) or changed 4,096 files (fewer under a low limit on descriptors).

## How it showed

A program punched one small hole into each 64 MiB of some sparse files. The server went far beyond `--max-memory`, and so did its successor. Empty files used up its descriptors in the same way.

## What caused it

Each such hole cost a page of a block map, and each changed file some descriptors and room on the tmpfs. Nothing counted them for the volume as a whole.

## How it was fixed

Each overlay has a budget for its maps and its changed files (`volume/overlay/budget.go`). Only a change to the newest generation that needs more is refused, so a checkpoint's own writes and folds go on. Pages that are all holes are shared, so discarding a large disk stays cheap. The bound on checksums now applies to all of a volume's files together.

## What is left

The budget is for each volume, so that none is refused because of another. Eight hostile volumes together can still reach the agent's limit on memory, and four its limit on descriptors if that is far below what the systemd unit sets. Volumes have no quota on the state directory's disk.

## Review

A second engineer took each kind of checkpoint but QEMU's at the bound. They failed, and one lost the pages of a mapping; see [the fix](a-spent-budget-refused-the-checkpoint.md).
