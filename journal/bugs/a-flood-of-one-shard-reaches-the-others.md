# Callers that flood one shard and never back off stop the other shards of their nodes

- **Bugs:** bare-flood-reaches-other-shards
- **Status:** fixed
- **Tests:** `TestAFloodOfBarePinsOnOneShardLeavesTheOtherServing` in `test`
- **Cost:** A node reads each call before it decides about it.
- **Found by:** A model that ran [sixty machines](../run-at-scale.md), and one that tried to reproduce that on one.

## How it showed

Each run had six shards on three cores, and loaded one shard for 35 s or more. Every 5 s, a loading host and another one pinned and saved on each shard, with 5 s for that. Each ran once.

| Nodes | Load on the one shard | The other shards |
|---|---|---|
| 3, on one core | 30,000 callers of the Go SDK pin | All served, within 0.2 s |
| 12, on one core | 24,000 pin, and 1,600 save | All served, within 1.2 s |
| 12 | 12,000 pin and save, and the writes of its head hang | Some saves failed, which [is fixed](forwards-to-a-stalled-shard.md) |
| 6, on one core | 16,000 pin on shard 0, and so do 5,000 callers of the bare API that never back off | **Nearly all failed** |

In each run, the first probes after the load were all served, on the hot shard too. So the calls that were abandoned kept nobody out.
All nodes shared one core in the last run, which makes it worse than separate machines would be. The full network links of the sixty machines were not reproduced.

## What caused it

A node that was short of CPU turned calls away before it read them, so it did not know their shard. A caller that repeated at once got far more tries than one that backed off, and each refusal cost CPU as well.

## How it was fixed

[Holding each refusal over HTTP for a second](../../lab/alternatives/slow-refusals.patch) paces such callers. The test then had 3 of 10 and 4 of 6 failures, against 5 of 5. That is no fix, and it would delay well-behaved callers.
[The door](../one-door.md) now reads a call first, lets the shards take turns, and keeps a surplus call waiting for 2 s. All of the test's holds were then served. A flood that fills the network is still beyond it.

## What did not show

After all nodes were killed, [180 shards once deleted nothing until their load ended](../slow-machines.md). Six nodes with 48 shards were killed and started under a light load of pins.
Thirty snapshots on 25 shards were then deleted, and their layers were gone 27 s after the start.
