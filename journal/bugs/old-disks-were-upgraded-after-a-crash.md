# After an upgrade on old disks, a confirmed snapshot is not found

- **Bugs:** upgrade-on-old-disks
- **Status:** fixed
- **Tests:** `TestTheFirstReleaseIsUpgradedOnlyAfterACleanStop`, `TestOldDisksAreNotUpgradedAfterACrashThatHasLeftNoTraceOfAMove` and `TestUncleanUpgradeFromFormats8And9` in `test`
- **Cost:** A crashed cluster of 1eaaa134 must be started once more before it is upgraded. A node's first start after that release copies its logs, and needs the bucket if no other node leads.
- **Found by:** A model that tested cb26539d.

## How it showed

1eaaa134 confirmed a pin and a snapshot, and crashed. The nodes came back upgraded, on disks from a moment earlier. They said `not_found` of the snapshot, and after `gc resume --unclean-stop` deleted the held layer.

## What caused it

That release answered before the bucket knew. After its crash, old disks look exactly like the right ones. The new version converted them all the same, and so gave its own promises for rows that nothing vouched for.

## How it was fixed

Before it converts any file, a node checks each shard that has no log in the bucket (C5). It goes on only if another node leads the shard, or its record is final or says that all answers waited, or other nodes have migrated it.
Otherwise it exits, and says what to do. The files are unchanged, so the earlier program and `salvage --disk` work on them.

The check reads the old rows in place, read-only. Opening a log writes to it, so it opens copies of the logs. Reading a copy of the whole directory, as a salvage does, would have doubled the time and the room of the conversion.

A first idea was to take a record that keeps changing as the sign of a running shard. But the record stands still while an upgraded leader writes the first base, so the node asks the other nodes.

## What is left

The earlier release, if it is started on old disks, still lacks what it has confirmed. No disk and no bucket has those rows, so no version can bring them back.
If the cluster crashes after most of its nodes were converted and before a shard has its first head, that shard starts with deletion paused, as before.
