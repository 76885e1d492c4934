# A budget for background work

## The problem

Every shard listed and read its objects at a pace of its own, so the store's bill grew with the layers and with the shards.
At 200 million layers the scan alone came to $2,900 a month. Parsing its 32 listings at once also took a core from the calls.

## What each change gains

These are dollars a month at Amazon's prices, for 200 million layers, 3 million new ones a day, five nodes and 18 shards.

| Change | Before | After | What it costs |
|---|--:|--:|---|
| The full scans share 2.5 listings a second | 1,440 to 2,900 | 32 | A pass takes a day. |
| The scan of recent layers runs every 20 minutes instead of 2, and not on an idle shard | 62 | 6 | A late upload stays for up to 20 minutes. |
| The scrubs share 64 requests a second | 370 | 66 | A pass over the ends takes 83 days instead of 13. |
| A shard that always deletes asks for a record every 3 s instead of each second | 290 | 96 | Its garbage waits up to 2 s longer. |
| Probes and polls, which are unchanged | 79 | 79 | |
| Bases, which are computed and not counted | 2 | 2 | |

`budget_test.go` counts the first four on a clock that takes no time. `BenchmarkBill` in `lab/background` counts the probes, and that one head a second costs $16 with its witnesses and segments.
One listing at a time, and 200 µs for each object, come from [an earlier trial](ten-times.md), in which they took a pin's p99 from 215 ms to 9.

## Options

| For the scan | At 2 billion layers | Why not |
|---|--:|---|
| 5,000 objects a second on each shard, as in that trial | $11,000 on 180 shards | It spares the processor, and not the bill. |
| One pass a day, whatever its size | $300 | It grows with the layers. |
| The store's inventory | Not measured | It must be set up, and not every store has one. |
| **A fixed budget, in equal shares** | $32 | A pass takes nine days then, and longer on a shard that is larger than the others. |

Shares by size would need every shard's count of layers. Equal ones need only the number of shards, which each shard has.
The scan's budget is stated for each `reconcile_rest`, so tests that shorten the pause still get quick passes, with no new setting.

A shard saves up for 600 records. So a burst of deletions is as quick as before, and only a quarter of an hour without a pause slows it.

## P4

No layer's deletion depends on a scan. Only an upload that lands after its layer was deleted does, so the scan of recent layers has no budget. Making it rarer opened two gaps, which are closed:

- A layer could cease to be recent between its late upload and the next pass. Each pass now starts where the recent layers began at the pass before.
- A young shard left its layers to the full scan, which may now take hours.

A late upload of a layer that was open for more than an hour or two still waits for the full scan. So does one in the first gap, if the leader changes just then.

## Many shards

The first version left this open: with 180 shards that each have garbage every few seconds, nearly each of the 35 deletions a second got its own head.
These are dollars a month for the same load and nodes, with 180 shards.

| Change | Before | After | What it costs |
|---|--:|--:|---|
| All shards share five records a second | 560 | 80 | Garbage waits up to 36 s, once a shard has used its 600 saved records, and unless a publish writes a head sooner. |
| The background's decisions are shipped after 90 s instead of 10 | up to 290, once the row above is in | 0 | After a crash, more DELETEs are repeated. |
| An idle shard reads its records every 90 s instead of 10 | 19 | 2 | An idle shard reports a damaged record later. A claim is still noticed through the question. |
| A quick scan of recent layers rests for 38 minutes instead of 20 | 62 | 33 | A late upload stays that long. |
| The full scan, the scrub, the bases and the other polls | 179 | 179 | |
| Together | 820 | 294 | |

Tests count the first and the fourth row, and time the second. The third and the last are computed. Nothing changes up to 19 shards.
The price is the aim of 5 s for reclamation, which a lightly used cluster with many shards in use now misses. P4's hour is far off.

The scan of recent layers was meant to skip an idle shard, and never did. It went by the counter of serials, which every report of usage moves. It now goes by the counts of layers.

Asking for each recently deleted key would replace the listings. But at this load a pass needs 1,150 reads on a shard, which cost as much as 92 listings, against 32. Not built.

## What is left

Beyond 180 shards in use, each adds $0.18 for its recent layers, which P4 demands. Early answers are still shipped within 10 s, which can cost $1.60 a shard; that counts among the calls' writes.
Sixty nodes' probes would cost $930. Of that, $390 is the listing of revocations every 2 s, which a read of one object could replace.
