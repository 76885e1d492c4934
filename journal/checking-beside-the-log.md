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

`tidemark-lab bench --production` ran three times on each version, alternately, on a quiet machine, for 8 s with 200 hosts and the disks in memory. The later version has all the work up to 36feb9f8,
with [the chair](the-committees-chair.md) and [named shards](named-shards.md), so this is not the gain of these changes alone. Trials of the probe's and the spacing's changes had each saved about 7 ms.

| A publish, with its add and upload, ms | p50 before | After | p99 before | After |
|---|---|---|---|---|
| 3 nodes on 8 cores, 8,000 references a second | 114, 115, 124 | 97, 98, 98 | 172, 180, 225 | 132, 133, 134 |
| 15 nodes and 5 shards on 12 cores, 2,000 a second | 160, 161, 164 | 113, 114, 114 | 212, 213, 238 | 140, 140, 140 |

An earlier set at 8,000 a second kept its nodes over 80% busy. Three nodes on six cores took 131 and 132 ms before, and 107, 112 and 128 after. Fifteen on 14 cores took 238 and 261 before, and 157, 171 and 188 after.
The old version's third run collapsed on a contended host. The 15 nodes sent, with the upload, 5.1 requests to the store for each new layer, and 6.1 before, not counting reads and deletions.

The target of 65 ms is missed. Of the 98, three round trips take 66, three commits about 17, and the previous write of the head about 13.

## Checking the layer while the log is written

This was modelled, as `intent`, and [built later](#what-was-built). A trial with no recovery took a publish from 89 ms to 62.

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

## Numbered objects

These were later built, as [increments](increments.md). This is their first model. The leader creates an object for each few milliseconds of entries, and several are on their way at once. The head is then written only now and then.

| The model needs this rule | Or else |
|---|---|
| Answers leave in the order of the objects. | A claimer stops at a hole, and misses what was answered after it. |
| A claimer takes the head on condition that it is unchanged, and only then reads on. | The objects that it expects may have been trimmed, and it fences in the wrong place. |
| It fills the first hole with a *fence*, and believes no 404. | The old leader fills that hole later. |
| A fence is never trimmed. | The old leader creates that object after all, and answers. |

The last rule leaves one small object for each change of leader, unless answers also need the lease (G22) when their write ends.
Not modelled are a copy of the disks, which must still leave its original time to object (G3), the witnesses, further buckets, and regrouping, which compares the replicas' logs with the head's position (G2).

## What was built

Intents came after [increments](increments.md), which has the figures for both. [The log's page](../docs/internals/log.md#intents) has the rules. These differ from the plan above.

| The plan | What was built, and why |
|---|---|
| Every publish that says `uploaded` | Only checkpoints of sandboxes. Their order is their sequence, so an early date or ID cannot mislead a rule. Plain pushes take seconds anyway. |
| Always | Only if the store is 10 ms away, and never where all answers wait. Elsewhere the decision costs more than it saves. |
| A second intent for a sandbox or a token is refused | It replaces the first, whose publish then takes the slow way. So a call that was abandoned holds up nobody. |
| The answer is early if the sandbox is unchanged | One test, `fits`, serves the publish and the recovery, and one function carries out both. Each of its conditions can only cease to hold, so it holds wherever the log may end between the two. |
| The outcome's rows carry the intent's stamp | They do, but it still raises the watermark. Listings, events and backups then wait for it, and need not know of intents. |
| A recovery reports the layers as missing | It looks for them first, for up to 10 s. A layer that it has not found raises no alarm, or a tenant who lies about its uploads could pause deletion at every crash. |
| A salvage finishes them | Not if it stops at a time, or is from a mirror. Those rows always end among some intents, whose publishes were answered later, and a mirror lacks their layers. |

Snapshots no longer appear in the order of their IDs, and two readers relied on that. Retention's search for changes would have passed over a slow checkpoint until its next full pass, so a listing now says below which ID it is settled.
The feed of events tells a publish that is deleted in its own commit by the ID's being new, so it now also looks for the end of an intent.

### What it costs

A publish that falsely says `uploaded` used to change nothing. If its shard starts cold within those milliseconds, it now becomes the sandbox's head, with a missing layer. The simulation's first run found that, as an alarm of `fsck`.
Dropping such an intent would be right for the liar, and would lose a confirmed checkpoint to a false 404. So it stays, and [the guarantees](../docs/reference/guarantees.md#what-can-still-go-wrong) say so.

In 5,000 schedules of `LostCheckpoints`, 972 answered on an intent, 1,064 finished one, and 102 finished one whose layer was never uploaded. None lost an answer.
