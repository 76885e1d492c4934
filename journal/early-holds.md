# The hold of an open comes before its place

## The problem

An open's place must be in the bucket before it is promised, and its hold came in the same answer. With the store 20 ms away, that hold's p99 was 64 ms on three nodes and 75 on seven, where an add's was 12 and 20.
[The preview](starting-a-fork.md#reading-while-the-place-is-shipped) let an agent read sooner, but held nothing, and was a second whole try of each open.

## Options

| Option | |
|---|---|
| A separate pin of the head, sent beside each open | It is the simplest to argue. But each fork would cost its template's shard a hold and a release, each host a second sync of its journal, and each grant would make two holds. |
| Answer the whole open early, and restore it from a receipt | That was once the design, and [two hosts opened one sandbox](bugs/two-hosts-opened-one-sandbox.md). |
| **The open's own hold, answered early, with a receipt for the hold alone** | Chosen. Unless something is lost there is one hold, one token and one entry in the journal. A light `ConfirmSandbox` waits for the place. |

The hold gets a token of its own only when it needs one, which is when a receipt restores it. That token derives from the open's, so the journal has it already.
The open's token then has no record, and its repeat is decided afresh. The holder compares the two holds, and releases the early one.

## New links

A wrong guess was that nearly every fork finds its link. The first version answered early only on a link that was firm and shipped. Its holds took 7 ms at the median, and **116 ms at p99**, on a busy machine.
Templates have a long tail, and the fork of a sandbox nearly always needs a new link. Two changes followed.

1. A receipt makes a lost link again, as that of an add does. The lost link's hold keeps the parent until the doubt has ended (L4). So a hold need not wait until its link is shipped, and links need no stamp.
2. A sandbox cannot be created on a tentative link, since others could see it and fork it, and no ticket covers them. So the open stays undecided, and gets an interim hold on that link.
   Its holder may never hear of that hold. The shard therefore ends it in the decision of the open, which the holder must repeat until it is final anyway.

An interim hold takes four commits in a row: the source, the pending link, its pin, and the hold.

## Checks

The model `open` has 1,693 states. It fails with no receipt, with a receipt that has the open's token, if the place is not confirmed, if a lost link is voided at once, or if the holder forgets a restored hold.
It has no interim hold, whose two shards are those of the model `linked`. The simulation `LostOpens` runs the real code: of 3,000 schedules, 761 lost an open after its early answer, 386 restored its hold, and 323 had an interim hold.

In an outage an open is not early. It would otherwise keep a place that nobody can confirm, and its stamp would hold up reads of that sandbox.

## On a quiet machine

These are three alternating runs each of be214747 and af7909b8, with three nodes on eight cores. The second also has [lingering links](idle-links.md), the log's increments and other changes.
Other machines took CPU from its last two runs, and from the last of be214747.

```sh
tidemark-lab bench --production --large-bucket=false --nodes 3 --shards 4 --node-cores 0-7 --layers 300000 --working-set 30000 --rate 8000 --warmup 8s --duration 10s
```

| Milliseconds, in each run | Before | After |
|---|--:|--:|
| An open's hold, p50 | 54, 49, 50 | 8.3, 8.8, 11.5 |
| An open's hold, p99 | 130, 110, 117 | **26.5, 36.4, 41.5** |
| Pins and opens' holds, p99 | 78, 65, 68 | 18.2, 27.9, 30.7 |
| Adds, p99 | 30, 14, 18 | 15.7, 25.7, 25.0 |
| A fork until its place is promised, p50 | 60, 54, 56 | 47, 48, 55 |

The rate is now held, which it was in no run before. **The p99 of opens' holds by themselves still misses 20 ms.** A fork takes two commits in a row, or four with a new link, and the p99 of one is about 15 ms.

| What could close that | Why it was not built |
|---|---|
| Cut a group at once for such a step, without waiting for the beat | A commit is under way for most of a beat anyway. We estimate 1 ms a step, for 5% more CPU. |
| A lease on a template, as for [the all-clear](all-clear.md) | Every way of deleting a snapshot, and every read that shows a deletion, would have to wait for it. |
| Confirm the source's read by a round of Raft's heartbeats, with no commit | It needs no clock, no beat and no sync, and would serve cited holds too. It changes both engines and the simulation. Try this next. |
