# An older node led a shard without its newer protections

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestUpgradeFromFormat9` in `test`
- **Cost:** The row format is now 10. An upgrade from format 9 has no way back, and during it a shard that an upgraded node has led can be led only by upgraded nodes.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

We upgraded a cluster of 5afa8e0 under load, and rolled it back. A request that gave a snapshot an expiry had been overtaken by one that kept the snapshot. The older nodes executed it all the same, so the snapshot would have been deleted.
The test failed in that way with both engines. Leaders move during a rolling upgrade, so no rollback is needed for this.

## What caused it

Later fixes added tables and flags, such as the order of settings, reserves and other shards' losses, and left the format at 9. The new version read the old rows, but the old version also read the new ones, and ignored what it did not know.
Only leaders interpret rows, so the replicas themselves did not differ.

## How it was fixed

The format is 10, which rises with the first commit of an upgraded leader. An older node then reports `unreadable_format` and hands the shard over. It cannot load a newer backup either.
Formats 8 and 9 are still read. The test upgrades under load, rolls one node back under load, and then rolls all back and forward again. It uses the source of 5afa8e0, and passed once with that of 902e18d1 too.

## Limits

A fix takes effect on a shard only once an upgraded node has led it, and a fix outside the catalog only on the nodes that have it.
If the only upgraded node dies, the shards that it has led wait until another is upgraded.

## Review

A second engineer read when the format rises: every epoch's first commit stores the state, and a restored shard keeps its backup's format only until then. Both upgrade tests, which restore backups of formats 8 and 9, passed.
A backup can have shards of two formats, and [a restore missed that](a-backup-of-two-formats-skipped-the-wait-for-deletes.md). The notes forbade skipping a format and also allowed it, and are corrected.
