# A spent budget refused the checkpoint that would free it

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeThatHasSpentItsBudgetCanBeCheckpointed` and `TestAGuestCannotSpendTheReserve` in `internal/agent`, `TestTheReserveIsBoundedAndEnds` in `volume/overlay`
- **Cost:** A volume's maps and changed files can take half as much again as their budget.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A volume had reached the budget for its maps, and its errors said to take a checkpoint. A checkpoint of Firecracker then failed with `ENOSPC`, and so did one with `--no-vm`. If a file had a dirty shared mapping, the checkpoint lost those pages, and the volume could not be checkpointed again.

## What caused it

The [budget](nothing-bounded-what-one-volume-cost.md) spared only changes to frozen generations. But Firecracker's state and memory, the state that `--no-vm` keeps, and the pages of mappings are all written to the newest generation.

## How it was fixed

The budget has a reserve of half its size. At first any write could use it while it was open, so a guest that went on writing during a capture left nothing for its memory, or for a mapping.
Now each change has a priority. The pages of mappings may always use all of the reserve, and so may the VM's state and memory during a capture. Other writes may use half of it, and only during a capture.

## Limits

The reserve is finite, because the kernel gives no way to refuse a store to a mapping. By default, a volume's mappings must first dirty pages all over another 512 GiB after its writes have begun to fail,
or 64 GiB if other volumes have used up the host's pool. A further page then fails as on a full disk: `msync` reports it, and no checkpoint is confirmed without it.

## Review

A second engineer read the priorities and the reserve, also under a pool that others have filled and after a restart, and found no fault. The changed test still checks each bound that it did.
