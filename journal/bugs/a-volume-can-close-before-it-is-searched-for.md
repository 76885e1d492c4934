# A volume can close before it is searched for

- **Bugs:** closed-before-first-pass
- **Status:** open
- **Tests:** `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsVolumeClosesBeforeAPass` in `internal/tenancy/retention`
- **Cost:** Loss: an unfenced stale host displaces a checkpoint from before the upgrade, if its later ones are deleted, and its volume closes before the first listing by a rule or `prune`.
- **Found by:** a tester of the fixes to retention for open volumes, while fixing the case of a volume that stays open

## How it showed

A volume confirms X and a later checkpoint before the upgrade, and the later one is deleted. A stale host opens the sandbox again, and the volume is then closed, or its host reboots. Only after that does a rule first list X, and it deletes X.

## What caused it

[The search for the volume](a-checkpoint-that-was-released-before-the-upgrade-has-no-writer.md) finds only holds that still exist. By reading, it also misses a volume that has named no writer, has merged its chain, and has given its last checkpoint other labels.

## What was tried, and what is left

Counting every such checkpoint as closed at its first listing would keep it. But then no writer from before that listing would displace anything from before the upgrade, and a sandbox that never runs again would keep all its hosts' checkpoints.

Not tried: each shard could make the search for all its snapshots just after the upgrade, which would leave a short window.
