# A volume could close before it was searched for

- **Bugs:** closed-before-first-pass
- **Status:** fixed
- **Tests:** `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsVolumeClosesBeforeAPass` in `internal/tenancy/retention`
- **Cost:** A table with a row for each holder that has closed a volume on the shard, a write with each close, and a field in a call between nodes; the checkpoints of fenced hosts are searched for too; one from before the upgrade stays until its sandbox is next opened, if its host has closed any volume between the beginning of its would-be successor and its first listing.
- **Found by:** a tester of the fixes to retention for open volumes, while fixing the case of a volume that stays open

## How it showed

A volume confirms X and a later checkpoint before the upgrade, and the later one is deleted. A stale host opens the sandbox again, and the volume is then closed, or its host reboots. Only after that does a rule first list X, and it deletes X.

## What caused it

[The search for the volume](a-checkpoint-that-was-released-before-the-upgrade-has-no-writer.md) found only holds that still existed. It was not made at all for a host that had been fenced, as by a reboot.

## How it was fixed

Each shard remembers when any of a holder's volumes last closed there (`noteEndOfHold` in `internal/catalog/policy/search.go`). The search collects those times, and the checkpoint counts as closed at the latest of them.
Whichever volume it was from, that is either still open and found, or was closed by then.

The table needs no new format. A leader of the previous version neither reads nor writes it, and is as safe as it was.
Its rows last, as those of holders and fences do. The simulator's check for leaks therefore lists it among the lasting tables, and allows one row for each holder.
A second engineer checked that change. The check is as strict as before for every other table, and it failed at once for a build that wrote a row for each close.
That engineer also ran real nodes of the previous version on rows with this table: beside upgraded ones, after going back, and from a backup. `fsck` found nothing, and retention was right after another upgrade.
The test that was expected to fail was rewritten with more cases. Another reader found it as strict, and its old text passes too.

Counting every such checkpoint as closed at its first listing would have been simpler. But then the first `prune` after an upgrade would keep a snapshot of every host that has ever pushed or run the sandbox, even beside one that was pushed just before it.

## Limits

A close that an earlier version has handled left no record. That is part of [the bug of a writer that has ended](a-stale-host-that-opens-again-looks-like-a-rollback.md).
By reading, the search also misses a volume that is open, has named no writer, has merged its chain, and has given its last checkpoint other labels. Nothing tells that from another sandbox of the same host.
