# An upgrade between a restore and its resume keeps unused layers

- **Bugs:** restored-links-leak
- **Status:** fixed
- **Tests:** `TestAnUnfinishedRestoreIsLeftToTheFirstRelease` in `test`
- **Cost:** The upgrade must wait for `gc resume --restored`.
- **Found by:** A model that tested cb26539d.

## How it showed

A hold of a link that the restore had lost kept its layers until a salvage. It was [a known issue](../loose-ends.md#a-mistaken-word-after-an-upgrade).

## What caused it

1eaaa134 ended such holds only after the resume, and later versions have no such pass.

## How it was fixed

[The check before the conversion](old-disks-were-upgraded-after-a-crash.md) refuses a shard whose restore has not been resumed (C5). Building the pass again would have added a way to delete, for one old release.

At first only restores were refused. Then `TestUncleanUpgradeFromTheFirstRelease` left a link's hold behind: that release gives its links new holds after a crash too. So every recovery must have been resumed.

## What is left

A cluster that cb26539d has upgraded at that point keeps such holds until a salvage. So may one whose nodes are all stopped and upgraded between the resume and the next such pass. An upgrade node by node begins a pass, because it changes each shard's leader while the old nodes still lead.
