# Machines that are slow, and not dead

## The problem

Twelve 8-core machines served 60,000 references a second (95% pins, 200 million rows, baf74d1) at a p99 of 165 ms. Their
hosts were taking time from some of them: 2.6 cores from one, 1.6 and 0.8 from two others. The slowest pin of a typical second was
17 to 31 ms on the shards that the other nine led, and 141, 57 and 50 ms on theirs. At 80,000 those three collapsed, and the nine did not.
A slow follower is outvoted, but every call waits for its leader.

## What I tried: the slow node steps aside

Nodes gossiped how long their commits took. One that took 2.5 times as long as most, for three seconds, led nothing for a
minute, or longer if it happened again. At most a third could do so. It is in c101779, and was removed in the next commit.

**The first run found another fault.** Two of the slow machines gave all their shards to the same third one, which fell over. Placement
chose the least loaded nodes, with ties in order of URL, so twelve nodes were four fixed groups of three. A dead node's work would
likewise have gone to just two others. Ties now go to the node with the fewest shards in common. That stays.

Then, with 36 shards and four machines starved, one run each:

| Rate | Stepping aside | Pin p99 | A typical second's p99 |
|--:|---|--:|--:|
| 40,000 | no | 134 ms | about 100 ms |
| 40,000 | yes | 191 ms | about 55 ms, but 0.7 to 1.8 s when a rest ended |
| 60,000 | no (24 shards, above) | 165 ms, all served | |
| 60,000 | yes | over 5 s, 93% served | |

It picked the right machines under the benchmark, and also a sound one during the bulk load. But a node that leads nothing cannot
learn that it is still slow, and each new try cost more than the rest had saved. Near the peak it is worse: eight nodes could not
do the work of twelve, and a slow cluster became a failing one. I had guessed that a leader's work was small beside the spare cores.

## What might work

Move one shard at a time, only to a node that says it has room, and keep a share on the slow node so that it can be measured.
Until then, an operator should drain a machine whose `tidemark_call_seconds` stand out.

## On sound machines

With the four starved machines replaced, and 24 shards, 60,000 a second were held (cc98723). At 80,000, 21 shards stayed
near 30 ms and three fell seconds behind, one of them the top template's. A busy node's profile then has 31% in Pebble's point reads, two
fifths of it in reading files, for the chains of cold snapshots. **That is the next bottleneck**, with leaders that are spread by count and
not by load.

**A rebuild near the peak still hurts.** At 50,000 a second, replacing a dead machine's replicas took the hottest shard over
5 s for 23 s, and the others to a few hundred ms for some seconds. The logs show why. A new replica passes the start gate by making its shard change leader, so six shards moved at
once, and more followed for balance. The hottest landed on a node with none of its rows in memory, which also had to send the rebuild.
[rebuilds.md](rebuilds.md#a-rebuild-near-the-peak) has what was done about it, and about leaders by load.

## A stall that hit the client

In the audit at 7aed4f9, every answer to the client stopped within a few milliseconds, from four nodes and from the store, and all came back
together 0.62 s later. The client went on starting calls meanwhile. Calls that began late in the gap ended with the rest, which looks like a queue
that was held, and not like retransmission. I guessed that these machines' network does that by itself. But four of them, with a UDP echo and no
Tidemark, had no silence of 100 ms in 8 minutes. So it is unexplained. The next step is to run such an echo, and capture packets, beside the real load.
