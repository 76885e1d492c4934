# A salvage of an unfinished restore never finished dropping

- **Status:** fixed
- **Tests:** `TestADropThatASalvageInheritedWithNoVersionEnds` in `internal/shard`, `TestUncleanUpgradeDuringARestore` in `test`
- **Cost:** None.
- **Found by:** A model that ran `make hardship` at 61b201be.

## How it showed

A cluster of 1eaaa134 was killed while it restored a backup, and its disks were salvaged by the manual. `gc accept-loss` then waited until it was killed,
for a shard that was "still dropping what rests on the layers that were given up". No node logged anything. By reading, deletion could never have been resumed. Nothing was lost.

## What caused it

A shard that was stranded in a recovery [may have been dropping layers](../../internal/catalog/schema/state_earlier.go), so its drop counts as under way, with that recovery's version.
The task that finishes drops took the version 0 to mean that there had never been one. But a restore of 1eaaa134 begins with the version 0, and gets another only a little later.
So the test failed only if the kill came first. With the task's state printed, the second of two more runs failed, and showed just that state.

## How it was fixed

The task also works if a drop is under way. The salvage could have given the drop a version instead, but that would not free a cluster that is stuck already.
The test on real programs then passed eight times out of eight, and three of those runs met the version 0.
