# Increments: several writes of the log at once

## The problem

Every answer that is not early waited for a write of the shard's head, and only one of those can be on its way. So a call waited for the rest of the previous write, and then for its own.
On the store that behaves like S3, where a conditional overwrite takes 60 ms and a new object 27, a publish took 176 ms and an open 118. [The waits of a publish](checking-beside-the-log.md) has the trace, and the first model.

This was built before the intents of that entry, because it helps every call that waits, and those need a short write to pay.

## The design

[The log's page](../docs/internals/log.md#increments) has the rules, N1 to N4. The aim was to leave the head in charge. `Archive.ReadHead` returns the head with its increments merged in, and `ReplaceHead` first ends their chain.
Together those are still one register with a conditional write. So regrouping, `recover` on both engines and the loader did not change at all, and neither did the head's format. A head of 0.3 is simply one that nothing follows.

| Question | Options | Choice |
|---|---|---|
| How is an increment named? | A counter that the head states; or after the record before it | After the record. That needs no key and no new field, and a claim's head keeps its place in the chain. A reader needs a listing to fetch them side by side. |
| What keeps an old leader from adding one? | The lease; or an object in the next one's place | The end mark. With the lease alone, an acknowledged write would rest on two clocks, and on a 404. |
| When does a claimer set the mark? | After its claim, as in the first model; or before | Before. It then knows the whole log when it compares the replicas' (G2), and a mark with no claim costs a running leader one head. |
| Does a new leader in a running group set one? | | No. It has every commit, so a failover takes no further request. |
| Does a quiet shard use them? | Always; or only after a recent head | Only within 2 s of a head. A lone write would save 33 ms on S3, but would cost a second PUT and a DELETE. |
| Do witnesses look for them? | | No. They never looked for a head that only answers waited for. A head now takes in a second's entries at once, so they also get fewer segments. |

At first a busy leader noticed only within 2 s that its head had been deleted or rolled back. That seemed harmless, since such a bucket needs a salvage with the disks in any case. It was a wrong guess: an old script that deletes the head and then pushes
had its push confirmed, and the bucket alone could not have given it back. Each increment now has a HEAD of the head beside it, which adds a twelfth to its price. A rollback can still go unnoticed for the time of one write of the head.

## What the model and the tests found

- A round prepares its record, and increments with later records may be sent before its head is. A head with the round's record would lead to none of them (`headOffTheChain`). So a head always takes the chain's last record.
- A deposed leader cannot tell its successor's increments from its predecessor's (`trimsWithNoLaterHead`). An age is no help, since those of a cluster that has crashed are needed for ever. It lists them first, and deletes them after its next head.
- A salvage that lacks the log's key saved the head's bytes for later, and the new cluster then deleted that head's increments. `TestASalvageKeepsTheEndOfALogWhoseKeyIsFoundLater` failed. They are now saved with it.
- `backup take` relied on each answer's being in a head, which then became a segment. It now waits for the head.
- Several tests took a log back by putting back the head's file. The increments were still there, so nothing was lost, and the tests failed. They are in [the list](replaced-tests.md).

## The bill

A shard sends at most one increment for each waiting call, and one for each `log.spacing`. They overlap only after a millisecond for each shard, so that all shards together add at most 1,000 a second to what they would send one at a time.

| Busy shards, 27 ms a PUT | Increments a second, at most | A call waits for its turn, on average |
|--:|--:|--:|
| 4 | 400 | 5 ms |
| 16 | 1,000 | 8 ms |
| 60 | 2,200, one at a time | 14 ms |

Each shard has a folder of its own for them. It also lists that every 5 s, and deletes them in one request. A busy shard wrote about 15 heads a second on S3, and now writes one head and up to 100 increments.
At S3's price of $5 for a million PUTs, that is up to $43 a day in place of $6. A shard is that busy only above 100 publishes a second, whose uploads cost more.

## What it gained

These are of `tidemark-lab bench --production` with 3 nodes and 4 shards, at 800 references a second on four cores of a busy machine. One commit was built with each change turned off. Each figure is the p50 of one run, in ms.

| | A checkpoint, 20 ms away | An open | A checkpoint, like S3 | An open |
|---|---|---|---|---|
| Heads alone | 110, 127 | 54, 73 | 198 | 130 |
| Increments | 95; earlier 93 | 46; 45 | 158 in a disturbed run; earlier 110 | 67; 44 |
| With [intents](checking-beside-the-log.md#what-was-built) | Earlier 72 | 48 | 88 | 54 |
| With the HEAD beside each increment | 117, 90 | 84, 61 | 103 | 66 |

The machine's load swamps small differences: the adds alone took from 7 to 23 ms. On the store like S3, the log's PUTs rose from 0.08 to 0.3 for a reference. The nodes' CPU rose by up to 9%.

At 8,000 a second on twelve cores, with the store 20 ms away, heads alone and all of bd35ae38 ran alternately. That machine's host was contended too, so each run has the seconds for which its cores waited.

| | A checkpoint's p50, ms | Its p99 | Cores waited, s |
|---|---|---|---|
| Heads alone | 157, 208, 367 | 236, 692, 1,262 | 150, 231, 436 |
| Increments and intents | 70, 185, 149 | 107, 330, 668 | 48, 312, 716 |

So the target of 65 ms is not shown. The quietest run took 70, with 8 ms for each commit, and a quiet machine took 98 before. The rest is two round trips, three commits in a row, and the wait of 5 ms for an increment's turn.
