# Nothing bounded what one volume cost

- **Bugs:** A19
- **Status:** fixed
- **Tests:** `TestScatteredHolesKeepTheAgentWithinItsMemory` and `TestManyVolumesTogetherKeepToABudget` in `internal/agent`, `TestOverlaysShareAPool`, `TestScatteredChangesMeetABudget`, `TestOneOverlayLeavesDescriptorsForOthers` and `TestManyFilesDoNotFillTheTmpfs` in `volume/overlay`
- **Cost:** A volume gets `ENOSPC` until its next checkpoint once it has touched about 2 TiB (by default) or changed 4,096 files (fewer under a low limit on descriptors), and sooner if other volumes have taken much.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A program punched one small hole into each 64 MiB of some sparse files. The server went far beyond `--max-memory`, and so did its successor. Empty files used up its descriptors in the same way.

## What caused it

Each such hole cost a page of a block map, and each changed file some descriptors and room on the tmpfs. Nothing counted them for the volume as a whole.

## How it was fixed

Each overlay has a budget for its maps and its changed files (`volume/overlay/budget.go`). Only a change to the newest generation that needs more is refused, so a checkpoint's own writes and folds go on. Pages that are all holes are shared, so discarding a large disk stays cheap. The bound on checksums now applies to all of a volume's files together.

Nine volumes that each kept to their budget still took more than the whole of `--max-memory`. So all volumes now share a pool, of twice one volume's memory and half of the process's descriptors.
A volume may have half of what the others leave, and always a 64th of its full budget. What it already has stays, and so does its reserve.

## Limits

Each further volume can add its 64th and its reserve to a full pool. Volumes share the state directory's disk, as the files of any directory do. When it is full, writes fail with `ENOSPC`, earlier ones are kept, and `agent_disk_low` warns before that.

## Review

A second engineer took each kind of checkpoint but QEMU's at the bound. They failed, and one lost the pages of a mapping; see [the fix](a-spent-budget-refused-the-checkpoint.md).

Another read the pool's counting through opens that fail, closes and restarts, and found no leak.
