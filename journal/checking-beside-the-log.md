# The waits of a publish

## The problem

With the store 20 ms away, a publish with its add and upload took 115 ms, of which three round trips to the store explain 65. Two would do: the upload, and one more.

## Timers and queues

These are means from a trace at 3,000 references a second.

| Wait | ms | Now |
|---|--:|---|
| The timer of the seals' batch | 4.7 | A batch begins every 4 ms in place of 10, or on the node's beat if that is longer. Above eight nodes it is half a millisecond for each, which bounds a cluster's probes. |
| The checksum probe, behind the previous batch's | 9.1 | Eight may overlap, unless the store is throttling. |
| `log.spacing` | 9.9 | It is 20 ms in place of 50, so it binds only on a store that is nearer than that. A busy shard writes about twice as many heads. |
| The previous write of the head | 9.3 | Unchanged; see below. |

A batch's HEADs to a distant store also had two goroutines each. They now have one in all (`s3.Sweep`). With four publishes to a pin, the nodes then allocated a third less, in one pair of runs.

`tidemark-lab bench --production --rate 8000` ran three times on each version, on a quiet machine. **The nodes were over 80% busy, so no run held its rate.** The later version also has
[the chair](the-committees-chair.md) and [named shards](named-shards.md), so this is not the gain of these changes alone.

| A publish's p50, ms | Before | After |
|---|---|---|
| 3 nodes on 6 cores | 131, 132, and one run that collapsed on a contended host | 107, 112, 128 |
| 15 nodes on 14 cores | 238, 261, and that run | 157, 171, 188 |

At 600 references a second, three nodes take 87 ms.

## Checking the layer while the log is written

This is modelled, as `intent`, and **not built.** A trial with no recovery took a publish from 89 ms to 62.

1. A publish that says `uploaded` first commits an *intent*. That has the snapshot's row, with its ID and dates, and changes nothing that anybody can read.
2. The head that has the intent is written while the node and its witnesses look for the layer.
3. The publish is then decided as it is today, and takes the intent's row. A success is answered once the *intent* is shipped.
4. After a cold start, and in a salvage, the shard finishes each intent that still fits, before it answers anything.

| The model needs this rule | Or else |
|---|---|
| A refusal waits until it is shipped itself. | A recovery publishes what was refused. |
| A sandbox has one intent at a time, and so has a token. Another publish takes the slow way. | A recovery finishes the one that was never answered, and the other no longer fits. |
| The answer is early only if the sandbox has not changed since the intent. | The bucket may have the state in between, such as a deletion that was undone. |
| A recovery drops no intent for a 404. It seals the layer, and records it as missing. | An acknowledged snapshot vanishes in silence. |
| A retry is not answered while that layer has not been found. | A layer that was never uploaded is acknowledged. |

Reading the code found more that the model leaves out.

- The outcome must wait for the intent's record, and prepare none of its own, or it waits for the next write after all.
- Its rows should carry the intent's stamp. Otherwise the next pin waits for a write, or an idle shard writes twice for each publish.
- The ID is taken before the row exists, so snapshots no longer appear in the order of their serials. Retention's search for changes assumes that they do.
- The recovery should ask the store before the shard's first record, or each unclean stop briefly reports its last publishes as missing.
- A salvage must finish intents before it mends sandboxes, and must look for their layers too.

It costs a decision and two short-lived rows for each publish. Above seven busy nodes the chair needs two round trips, so a publish there would still take over 70 ms.

## Which comes first

On a store that behaves like S3 (`--store-like s3`, 800 references a second, one run on a busy machine), a publish takes 176 ms, and an open 118. An overwrite of the head takes 60 ms there, and a new object 27.

| Change | Saves, store 20 ms away | Saves, like S3 (estimated) | Helps |
|---|--:|--:|---|
| Intents | 27 ms | 35 ms | Publishes |
| Numbered, create-only objects of the log | 10 ms (estimated) | 65 ms | Every call that waits for the bucket |
| Starting the next write during W3's commit | 2 ms (estimated) | 2 ms | The same, for a fifth more PUTs |

So intents are the only way to 65 ms on an even store, but users of S3 would gain twice as much from numbered objects, and in their opens and forks too.
