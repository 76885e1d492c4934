# Each shard applies keep-last to its own sandboxes

## The problem

On sixty machines reclamation's p99 was 36 to 66 s, where one machine took 7 s and the limit is 60 ([the run](where-the-time-goes.md#eighty-thousand-for-twenty-seconds)).
One worker applied a namespace's rule for all shards, in rounds of 8,192 that each waited for the slowest shard. It asked shard 0 for the names of every checkpoint that was due.
And each batch of 128 checks asked the shard of every template in its chains, one after another, so a check took 420 to 530 ms.

## The options

| Option | Verdict |
|---|---|
| More rounds in flight in the one worker | All 19,000 checkpoints a second would still pass through one node, five times each. Not built |
| Delete in the decision that publishes | The successors must be read first, and [no earlier reading counts](bugs/a-rule-trusted-an-old-reading.md). |
| Every shard makes the ordinary pass, over its own listing | Each namespace with a rule would cost every shard three calls a pass, even when idle. A new leader would list all its checkpoints before it deleted one. |
| **A shard reads its rows for sandboxes with too many checkpoints, and makes the ordinary pass over those** | Chosen. The rows only say where to look, so the selector, the readings and the deleting decision are as they were. |

- The namespace's worker keeps the snapshots that are in no sandbox, and rules by age. Its listings leave the checkpoints out.
- Only a checkpoint that has ever had a name is asked about on shard 0. The deciding shard always had the last word on that.
- A check asks only the shards of the layers that are [at stake](reading-only-what-is-at-stake.md), and asks them side by side. A loss in a template that the doomed checkpoint shares is no reason to keep that.
- Each namespace has passes of its own, 32 at a time on a shard. With one loop, a shard would have served sixty times as many namespaces in turn as before.
- A pass that deletes still reads the rule from shard 0 twice, since no rule may act while that shard is paused. That is all it sends to another shard. A pass that finds nothing only reads two other nodes' clocks.
- A new leader knows nothing, and reads all of the namespace's rows on its shard. It lists only the sandboxes that are behind.

## What it costs

**A rule that keeps up reads more.** With *m* checkpoints due in a sandbox, keep-last-*N* reads *m* + *N* − 1 of them, and a sandbox that is deleted before a pass is never read.
The slow worker had both of those savings. With the benchmark's `retention_rest` of a second, sixty nodes at 80,000 references a second made 50,000 to 59,000 GETs a second, where they had made 38,000.

That second was never what users run, and the default of a minute could not have met the limit of 60 s. So the passes over sandboxes now come at a sixth of `retention_rest`, and the benchmark uses the default.
On one busy machine, with 200 sandboxes at 800 references a second, the GETs of layers for a reference fell from 0.96 to 0.59, of which the load's own reads are a part. Reclamation's p99 rose from 6.3 to 10.6 s. That is one run each.
Shards take turns within those ten seconds. A pause that grows with the store's lateness was not built: a slow pass already finds more due in the next, and the GETs fell to 30,000 by themselves when that cluster became late.

## Gathering the DELETEs

With twenty buckets, the nodes sent 0.23 to 0.32 DELETE requests for a reference, of about 1.4 keys each. Eight sweepers each followed a few chains upwards, and each batch was divided among the buckets.

A batch now takes the parents that are ready together with the queue's next entries. Unless more is waiting, the next batch waits 10 ms for each further bucket that this one has touched, and at most 200 ms.
One bucket, a lone chain and a purge wait for nothing. On a busy shard with twenty buckets, a chain of 60 takes up to 12 s.

With a stepped clock, twenty buckets and a chain of five dying every 10 ms, 1,001 layers took 1,001 requests without the wait, and 301 with it.
On sixty machines with 28 buckets, the first twenty seconds at 80,000 references a second had 6,000 to 7,000 DELETE requests a second. The run before had 18,000, with 20 buckets. The two are no pair.
The first version also made one bucket wait 10 ms. That gained nothing, and made a test depend on the time.

## Sandboxes that leave the trash

The benchmark deletes sandboxes with no time in the trash, so it had hidden this wall. A sandbox that expired, or whose stay ended, took a decision of its own, and the next waited for its commit.
With the 12 to 19 ms that a commit takes on borrowed machines, that is 50 to 80 a second on a shard (calculated). At full size each shard sees 77 deletions a second.

A decision now takes up to 64 sandboxes, or 32 KiB. In `BenchmarkTrash`, 3,000 sandboxes on nine shards were all gone 1.3 s after their stays had ended, against 1.9 s.
That is one run each on a busy machine, where commits are quick, and includes up to a second between two looks.

## Large layers

```sh
go test ./lab/background -run XX -bench 'Retention/per_label=$' -benchtime 1x -families 20 -layer-mb 20
```

Each of twenty sandboxes has four checkpoints of two layers of 20 MB, and loses one. In two runs on three cores of a busy machine, the nodes read 120 MB for a deletion, which is six GETs.
They took 0.24 and 0.27 s of CPU for it, with their idling and without TLS to the store. That is twice [the earlier figure](reading-only-what-is-at-stake.md#the-bytes) for a GB. Runs with 100 sandboxes on a quiet machine were cut off after a minute, with no result.

| Three million such snapshots a day, calculated | Gbit/s for each node | Cores for each, with TLS |
|---|--:|--:|
| 3 nodes | 11 | 3.5 |
| 15 | 2.2 | 0.7 |
| 60 | 0.6 | 0.2 |

So the reading stays on the nodes. Three need a fast network for that fleet, or else delete late and read less.
All of a node's shards may now read at once, where eight did in the whole cluster. So their checks leave 32 of the node's 128 streams to seals, and it remembers 16,384 unfinished readings in place of 4,096. Neither limit was reached in a run.

## A mass purge

`tidemark-lab bench life purge --steps 5 --node-cores 0-3` deletes 20,000 sandboxes beside 1,000 pins and 200 lives a second. It took three alternating runs of each commit, on a 32-core machine on which two other benchmarks had the other cores.

| | 35121ff1 | 95ac4a1d |
|---|--:|--:|
| The purge, s | 2.4, 2.2, 2.3 | 2.2, 2.2, 2.2 |
| A pin's p99 in its 3 s, ms | Not recorded | 41, 82, 68 |
| The same in the 3 s before it | Not recorded | 11, 103, 88 |
| In the 3 s after it | Not recorded | 8, 57, 57 |
| In the whole run | 37, 31, 82 | Not recorded |

**The limit of 50 ms held in one run of three.** In the other two, pins were as slow before the purge began, so they say little about it. The cause was not found: one of the other benchmarks was filling 16 GB of memory, but it did so in every run.
The purge's pace was left as it is. Its deletions are callers' own requests, which the door admits.
