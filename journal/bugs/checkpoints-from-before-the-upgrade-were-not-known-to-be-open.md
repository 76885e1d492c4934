# Checkpoints from before the upgrade were not known to be open

- **Bugs:** open-before-upgrade
- **Status:** fixed
- **Tests:** `TestAVolumeOfAnEarlierFormatKeepsItsLastCheckpoints`, `TestACopyOfACheckpointFromBeforeTheUpgradeIsKeptToo`, `TestACopyFromBeforeTheUpgradeIsKeptForAWhile`, `TestACopyFromAShardOfThePreviousVersionIsKeptForAWhile` and `TestASandboxOfAnEarlierFormatEndsWithOneSnapshot` in `internal/tenancy/retention`
- **Cost:** The release of an upload's hold reads its layer's snapshot; a copy that an earlier version has made stays for a week after its squash, even after a fence, unless the sandbox is resumed from it.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume

## How it showed

A volume had made no checkpoint since the nodes' upgrade. A stale host displaced its last checkpoint if that was of format 9, or was a squash's copy, or was not the very last.

## What caused it

Only a publish gave a writer its row. Without one, only a snapshot of format 8 was looked for among the holds, and only on its own head.

## How it was fixed

Any snapshot that is older than its writer's row is open while its publisher has the hold of its upload (`internal/catalog/policy/former.go`). One of format 8 names no writer,
so it also counts as open while another of its holder's does. A squash hands what is known on to the copy, and gives the writer a row.

A copy that an earlier version has made, or that was made from a shard which still ran one, does not name the holder. It is known by its token, which is later than its date, and counts as open for a week.
[After that, its date leads to the hold.](an-old-copy-was-not-traced-to-its-open-volume.md)
