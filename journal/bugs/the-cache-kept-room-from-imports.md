# The cache kept room from imports

- **Status:** fixed
- **Found by:** A model that tested the state disk's budget.
- **Tests:** `TestTheCacheGivesWayToAnImport` in `internal/agent`
- **Cost:** Imports evict the cache.

## How it showed

After 64 MiB were read on a disk of that size, an image of 12 MiB got the final error `does_not_fit`. The budget's author had listed this as a limit.

## Cause

Imports asked the kernel for the free room, and not the disk's budget.

## How it was fixed

Their half is now of what the budget has available. Each write of the unpacked disk or of a layer makes room first, through `files.ImportOptions.MakeRoom`. Evicting once at the start would not do, since the image's size is not known then, and the cache grows back.
