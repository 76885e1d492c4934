# The loss of the only upgraded node stops the shards that it has led

- **Bugs:** only-upgraded-node
- **Status:** fixed
- **Tests:** `TestLosingOneNodeStopsNoShardDuringAnUpgrade` in `test`
- **Cost:** The first upgraded node leads nothing until a second is upgraded. If it wins an election, that failover takes one more handover.
- **Found by:** A model that tested cb26539d.

## How it showed

One of three nodes was upgraded, and then killed. After 50 s the shards that it had led still refused pins, although a majority was up.

## What caused it

A leader's first commit raises its shard's format, and the balancing gave the upgraded node its share at once.

## How it was fixed

The rule is the same for every migration (C4). Nodes gossip their row format. An upgraded node that is elected for a shard of an earlier format hands it to a voter of the earlier version, until most of its voters are upgraded.
Released nodes know nothing of formats, so such a node also reports itself as lately impaired. They then give it nothing for balance, but still hand it a shard that they cannot read. An upgraded leader no longer chooses an earlier node as its successor.

With PostgreSQL any node can lead, so two upgraded nodes are enough. The only one reports the same impairment, and so gets no lease while another node is fit.

| Option | What became of it |
|---|---|
| Lead in the old format until most are upgraded | Every new field and rule would need a second path. Not built. |
| Refuse to stand for election | The upgraded replica may have the only complete log among the survivors, and the shard would then have no leader. |
| **Win, and hand over** | Chosen. |

## What is left

If no earlier node is fit to take the shard within 3 s, or the handover fails for 10 s, the upgraded node migrates it, since it would otherwise stay down. `node may-stop` then protects that node.
