# Forced starts

## The problem

`force-start` takes a shard back in time, and leaves the bucket and the other shards where they were. At first it only paused that
shard's deletions while hosts pinned again. I had thought that enough, since the operator accepts the loss of *that shard's* commits.

The audit showed otherwise (`TestForcedStartOfAParentsShard`, at d952e31). Among the lost commits was the hold of another shard's link,
which no host can pin again. `fsck` was clean, the operator resumed, and a parent was deleted under a snapshot whose own shard had lost nothing.

## First try: a patch for each case (2e88e25 to 52f2800)

The forced shard served at once. Its resume had the other shards repeat their links' pins, and its own links repeated theirs before they took a child.
Each of three reviews then found another bug:

- A parent that had lost only its seal was sealed again, took a new child, and was deleted under it.
- Shard 0 gave a forgotten host's ID to another, so that fencing one ended the holds of both. Skipping 65,536 numbers was a bound, and
  failed on a second forced start to the same log.
- A heartbeat from a forgotten holder stopped the fence agent for every host.

Four more were known and left: a forgotten link leaked its parent's chain, a name could outlive its snapshot, deleted snapshots returned without
their bytes and could be pinned, and a revived draft could be sealed with no pin on its parent. I had written "expect more".

**The mistake was to treat it as new.** Every one of these is a row in the table of [what a backup's skew does](backup.md#what-the-skew-does),
and settling already mended them. I had rejected settling because it stops every shard for minutes. That was true of how it was written, and not of the idea.

## Options

| Option | |
|---|---|
| Go on patching | Two ways to repeat a link's pin, and no argument that the list of cases was complete. |
| Settle as after a restore, with every shard stopped | The least new code. But shards that lost nothing would stop for minutes, and for as long as any other was down. Not built. |
| Rebuild lost parents from the links' copies of their chains | It would lose less. But it is a second way to make rows, across shards, on the least used path. Not built. |
| **Settle, with only the shards that lost something stopped** | Built (b641d43). Restores use it too. |

The price: a forced shard grants only after it has listed its objects and heard from every other shard, where it used to serve at once. And the
descendants of a lost layer are dropped, where the operator used to get a list of them. Their bytes stay until the resume.

## What had to change in settling

Every step had to be right at any time, on a shard that is granting and collecting.

- **No release of all links' holds.** That was safe only because every shard was paused. Now the parent's shard asks the link's, which
  does not answer while it is paused: a VM may still be reading a child that was forgotten. This goes on for ever, at the reconciler's pace,
  because a forgotten link's pin can arrive at any time. A cluster that never went back does none of it.
- **No reading of every reference.** A dropped layer goes in a queue, and its children and snapshots follow. So a pass costs what the links, names
  and fences cost, and needs no goroutines, which lets the simulation run it. The one long step is the reconciler's first pass, which already resumes after a failover.
- **A stamp, not a count of changes.** A count goes back with the shard, and can come round to the same value.
- **Holder numbers are claimed in the bucket,** 65,536 at a time, and a forced shard 0 abandons its block. A number with the era in it would not do,
  because a second forced start from a disk that never saw the first counts the same era again.

## What the model and the simulation found

Both were written from a description of the design, while I wrote the code, by people who had not designed it.

| Hole in my design | Found by | Fix |
|---|---|---|
| A link died in the lost commits, and its release arrives after the revived link has seen its hold in force. | Both, and me | A shard that went back gives every link a new token. |
| A late "this parent is gone", from before another forced start, drops what has come back. My first fix, which swaps holds instead of releasing them, covered only half of it. | Model; simulation, 1 seed in 20,000 | One page at a time on each shard. |
| A fence reaches shard 0 after its pass, and a third shard is finished without it. The modeller's first fix was wrong too. | Model | Shard 0 passes last. |
| A forgotten holder takes its first hold after the last pass, and nobody can find it. | Model | The slow chore tells shard 0 of holders, and the pass does not. |
| A layer was deleted in the lost commits, and a late PUT stored wrong bytes of the right size under its key. The walk compared only sizes. | Simulation, seed 37536 | It verifies each object that is newer than the shard's horizon. Verifying all would keep grants waiting for hours. |
| With a clock far behind, new tokens were born expired and the rounds never ended. | Simulation | They use the shard's own idea of the present. |

The model also showed that two of my rules were not needed, and they went.

A reviewer then looked where neither can, and found two ways to lose data with **mixed versions**. An older node's empty answer counted as a pass,
and a shard that was forced under the old rules and then upgraded was never settled. Both now have tests. In a real run, healthy shards also went on
forwarding children to the one that was settling, so a tenth of their adds under a popular parent were refused. It now reports itself as full.
The outside audit found one leak: a shard that was added later never told shard 0 of its holders. No model has a shard that joins afterwards.

A second reviewer found three more, each with a test:

- **A restore could never settle.** The walk asked the store about each stray in turn, and a page could have 32,000. As a chore it has a minute for a page, and then
  begins it again. With 4,000 strays and 20 ms for each request, it had not ended after 150 s. Now the first walk leaves strays alone, and the pages of later ones have 128 at most. The simulation has no such limit, and the local store is too quick.
- A shard that was forced **and resumed** under the old rules could have links with no hold, which only those rules knew to doubt. An upgrade now settles it.
- A restore took a backup of any format for its own.

## How long it takes

One run, at 55fadf6: five nodes and the store on 8 cores of a busy machine, with all data in memory. Four shards had a million layers
each, 25,000 to 40,000 of them with objects. `tidemark bench` made 4,000 references a second, and a probe sent each shard 40 pins and 20 adds
a second, in an open loop. Two nodes were killed, which stalled shard 2 alone. Its leader survived, and nothing was dropped. `fsck` ran from the moment `force-start` returned.

**Shard 2 granted 8.7 s after `force-start` was run.** The other three refused no pin.

| Pins on the other three shards | p50, ms | p99, ms |
|---|--:|--:|
| Before the kill | 2.9 to 3.7 | 6 to 9 |
| While shard 2 settled | 3.7 to 5.2 | 13 to 32 |
| The next 6 s, with `fsck` and the clients' retries | 4.7 to 7.6 | 11 to 36 |

But 52 of their 516 adds under a popular parent were refused meanwhile, because they had been forwarded to shard 2.
Filler has no object to list, so a million real layers will take longer.

**Many fences are slow.** One run at 1944d51, with three nodes and shards, in memory, on a busy machine: shard 0 was forced with 100,000 fences and 20,000 watched hosts,
and had lost a parent with 100,000 children on the other two. All were settled 45 s later. By reading, that is mostly the fences: each round takes every shard
through all of them, 128 at a time, one shard after another. So a million would take minutes. Many links or names were not measured.

A restore of 4 million layers, 100,000 of them with objects newer than the horizon, was settled 9.0 and 9.9 s after its nodes started, at d39de35. At 52f2800 it took 7.8 and 10.8 s.
That was in memory too, with two local stores. A remote store adds a round trip for each 60 new objects.

## What is left

- A DELETE that an old replica sent can land after the walk. That raises the alarm, as any lost object does.
- Serials rest on the clock here: one that is set back to before the lost commits can issue a key again.
- The walk trusts the times in the store's listing. S3 dates a multipart object from the start of its upload, so a wrong one that was begun a whole token window before the loss would pass.
- A forgotten holder has no host's name, so an operator must find out whose it was before fencing it.
