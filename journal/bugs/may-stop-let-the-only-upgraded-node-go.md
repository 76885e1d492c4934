# `node may-stop` allows the stop of the only node that can lead a shard

- **Bugs:** may-stop-upgraded
- **Status:** fixed
- **Tests:** `TestTheOnlyNodeThatCanLeadAShardMayNotStop` in `internal/cli`, `TestLosingOneNodeStopsNoShardDuringAnUpgrade` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

One of three nodes was upgraded, and had led a shard. `may-stop` said yes, and after that clean stop the shard stayed down.

## What caused it

It counted ready replicas, and not those that could lead.

## How it was fixed

Such a node [now seldom leads](losing-the-only-upgraded-node-stopped-its-shards.md). For when it does, a node's status has its row format, and `may-stop` refuses if every possible successor of a leader has an earlier one.
