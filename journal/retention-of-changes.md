# Retention that looks only at what has changed

## The problem

A rule deleted 205 snapshots a second with the store 20 ms away. Each pass listed the whole namespace, and called one shard at a time.
Each deletion downloaded all that the kept snapshots add, so keep-last 10 read every layer ten times.

## Finding the changes

| Option | Why not |
|---|---|
| A publish queues its label's value in a table | It adds a write to each publish, and a table to the format. |
| The leader keeps a ring of changes in memory | Each failover needs a full pass, and names change on another shard. |
| The worker keeps all kept snapshots in memory | Two million take 2 GB, and it would judge by old rows. |
| **The worker keeps a page token for each shard** | It sees only new snapshots. |

A shard lists in the order of publication, so whatever follows the last token is new. The worker then lists the *group* of each new snapshot: its sandbox, or its value of the rule's label.
Nothing displaces across groups, so the unchanged selector gives the same answer for a group as for the namespace. The worker's memory says only where to look.

A group is listed again when one of its snapshots reaches an age that the rule names, or if a deletion has failed. A release needs no look, since only a push that begins later can displace the released one.
A removed name or expiry, and an undeletion, wait for a full pass. Those have a budget of 200 snapshots a second, so a namespace of under 12,000 still gets one each minute.

`TestPassesOverChangesDeleteWhatFullPassesDo` gives two clusters one random history, and wants the same snapshots in both after every pass.

## Reading less

| Option | Readings of a layer, under keep-last N | If a kept layer rots after a reading |
|---|--:|---|
| Read all successors anew, as before | N | Nothing more goes. |
| Trust every reading for a while | 1 | The last good snapshot can go, which is [a known bug](bugs/unnoticed-damage-displaces-a-good-snapshot.md) again. |
| **Read the oldest successor anew, and trust the others for a day** | 2 | Older snapshots still go, but never the last good one. |

This is a trade: no design can both skip a download and notice all later damage. `prune` and squashes trust nothing.
The choice [cost a good snapshot](bugs/a-rule-trusted-an-old-reading.md), and rules are back at the first option.
A layer that is read in full no longer has its ends read first.

## What each change gains

| Change | Before | After |
|---|---|---|
| Listing only changes: one checkpoint among 200 snapshots | 201 are listed | 4, and none if nothing has changed |
| Trusting readings: keep-last 10 | Each layer is read 10 times | 2 |
| No ends before a whole reading: a first deletion under keep-last 3, counted from the code | 14 requests | 8 |
| Calls side by side, in rounds of 8,192, together with the last row | 205 deletions a second, on six cores | 980 to 1,130, on three |
| One lean GET for each small layer, which halves the requests | 1,475 a second on three cores, at 1.49 ms each | 3,594, at 0.53 ms |

`BenchmarkRetention` in `lab/background` measures the last two rows, for sandboxes and for labels. Its nodes and its store shared three cores of a busy machine, and used them up.
The earlier figure is from another script, whose snapshots had one layer each.

**The aim of 5,000 a second was not shown on three cores.** Later runs, on a busier machine, made 2,425 to 2,930 at 0.64 to 0.84 ms. So that rate needs three or four cores for the nodes.
The lean GET helps only layers of up to 128 KiB, and the benchmark's are tiny. Larger ones keep their HEAD and their ordinary GET, and at that rate are bound by bandwidth.

Checks that outlast a call take turns, since large layers are bound by bandwidth, and a node remembers only 4,096 unfinished readings.

## A failure that was the simulation's

Seed 1968 of `TestRetention` left a snapshot for ever. A read had failed while a shard listed its accounts, and the simulation went on with that reporter, so shard 0 never heard of the shard's snapshots.
The real accountant replaces its reporter after a failed decision, and now the simulation does too.

## What is left

Under keep-last with no label, pushes and volumes form no group, so each new one needs a full pass. Each namespace with a rule still costs a call a minute to each shard that has its snapshots.

## The tail of reclamation on sixty machines

At 20,000 and 40,000 references a second, reclamation's median was 1.3 s, and its p99 was 33 and 67 s. The benchmark also watches the chains that a merge leaves to keep-last-3, from the checkpoint that makes them due.
The nodes' counters of calls showed a cycle of about 45 s: a pass of 25 to 30 s, and then a pause of four times what it had listed. All 5,000 to 10,000 checkpoints of a second were in one namespace, and so had one worker.

The time of a pass's checks and deletions now counts as part of that pause, so listing still takes a fifth of the time at most. That should take a third off the tail; it has not been measured at that size.
The rest is the worker's rounds, which list, ask for names, check and delete one after another, for all shards together. A sandbox's checkpoints are all on its own shard, so [each shard now applies keep-last to those by itself](retention-on-each-shard.md).
