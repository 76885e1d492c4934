# Noticing a dead leader, and stopping without a stall

All but [the last section](#on-etcds-raft) is about Dragonboat, which [has been replaced](raft-library.md).

## The problem

At 8dea747 the slowest pin took 0.5 to 0.6 s when a leader's node was killed or frozen, and as long when it was stopped
cleanly, because it handed nothing over. The targets were 500 ms and 100 ms. After a crash of all nodes, serving took over 10 s to return.
[failover.md](failover.md) has the earlier work.

## Options for the election

| Option | |
|---|---|
| Halve Dragonboat's timeout | It needs twice the ticks and heartbeats, which are most of an idle replica's cost. The timeout is still drawn between one and two times the setting, and cannot adapt. Not built. |
| One heartbeat for each pair of nodes | With 60 nodes and 9 replicas on each, two nodes seldom share more than one shard, so it saves little. Nor does it see one replica fail. Not built. |
| Our own timer, and then `TimeoutNow` | That skips the pre-vote, so one follower that is slow to read deposes a good leader. Not built. |
| **Our own timer, and then ticks** | Built. Dragonboat is given enough ticks to ask for pre-votes at once, and a majority must still agree. |

So Dragonboat now ticks every 100 ms instead of 25, and sends half the heartbeats. Between them a leader sends *pulses*, which are not answered and which
Dragonboat never sees. A follower suspects its leader after 150 ms. A voter that suspects it too marks the request as a handover's, which is the one kind that Dragonboat
hears while it still believes in a leader. My first plan was to tick the voter as well, but that would often have made it stand itself, and split the vote.

Three things guard against false elections:

- The timeout is twice the longest gap of the last 30 s that ended well, up to 300 ms.
- A follower whose own timer was late first reads what has come meanwhile.
- A change of term buys 300 to 600 ms, so that a retry never cuts short an election on slow disks.

**A hang-up is not a death.** At first a follower stood as soon as its leader's connection ended. A test that resets all connections at once, as a proxy's restart would, then changed the
leader. Now the follower calls back, and stands only if it is refused. This helps less than I expected: a killed process closed its sockets 0.2 s late in one run, after the timeout.

**The slower clock had a price that I had not foreseen.** Dragonboat counts the wait before it repeats a failed rebuild in ticks. That became longer than the second after which a replica calls itself ready, and
`TestALearnerThatIsBeingRebuiltGetsNoVote` failed. A replica now lags from the start of a rebuild until its log has moved. A handover that fails also holds up commits for 500 ms now, and not 300.

A node tells its callers of a new leader as soon as its own replica follows one, without waiting for gossip. The SDK leaves a silent node that only relays after about 0.3 s instead of 0.7 s; that is by
reading, since no run here had enough nodes to relay.

## A clean stop

`Leave` hands over each shard that keeps its majority, and relays calls for another 100 ms. A shard that loses its majority stays, or its next leader would grant after the final ownership record.
The first version asked all leaders at once. Each chose from the same view, and seven of nine shards went to one node. Now they go 25 ms apart. The node comes back [by its marks](restart-marks.md), with no change of leader.

## A crash of all nodes

I expected the time to go into applying the log again. Most of it went into *reading* it. Tan's index never merges its entries, because it does not set their length, so each
Raft entry costs an open, a read of 32 KiB and a close: 33 µs on a quiet core, and 200 µs on a starved one. A replica did that twice for up to 100,000 entries.

| Change | |
|---|---|
| **The rows are made durable every 10 to 20 s too** | Bounds the entries. How much log is kept still goes by size. |
| **Dragonboat gets the entries that the start has just checked** | One read instead of two. |
| Reading Tan's files with a parser of our own | Would save most of the rest, a few tenths of a second. Not built. |

More flushes mean that more short-lived rows reach Pebble. That cost was not measured apart, nor on rows that do not fit in memory.

## Followers that cannot keep up

A follower that applied more slowly than it received kept every entry, in its log and in memory. Dragonboat's own limit would slow the leader down to the slowest follower, which is the opposite of what we want.
Now the follower drops new entries while 128 MiB wait to be applied. It lags, and is rebuilt if the leader's log leaves it behind. A replica whose log or rows have not finished a write in 10 s counts as stopped, and is replaced after `replace_after`.
Its test holds the rows' lock; no test hangs the log itself.

## Measured

`lab/failover/measure.py` on three nodes with nine shards. The figures are the slowest pin in ms, and no run had a wrong answer.

**The two versions have not been timed alternately on a quiet machine.** That was tried, and every run of the new one overran its time limit and printed nothing, most likely
because the benchmark waits out the 30 s with no deletion after a cold start. So the first table's columns do not compare directly.

| | 8dea747, quiet machine, 4,000/s | New, load 35 to 60, 3,000/s |
|---|--:|--:|
| No fault | 19, 12, 9 | 66 |
| Killed | 469, 553, 614 | 295, 240 |
| Frozen | 709, 819, 602 | |
| A rolling restart | 573, 520, 557 | 245, with all handovers at once |
| A restart beside a dead node | over 5,000, until it was back | |
| All killed | over 5,000 | 1,581 |
| Then a p99 over 50 ms for | 10, 9, 11 s | 2 s, and twice later |

They did run side by side, three times at 1,000 a second, on a machine that others kept at a load of 550, 650 and 400. The new binary also has the other changes since 8dea747.

| | 8dea747 | New |
|---|--:|--:|
| No fault | 196, 169, 61 | 255, 254, 55 |
| Killed | 618, 725, 401 | 639, 422, 276 |
| Frozen | 2,032, 618, 541 | 819, 426, 315 |
| A rolling restart | 868, 1,040, 500 | 901, 623, 348 |
| A restart beside a dead node | over 5,000, with misses | 2,671, 2,671, 2,376, with none |
| All killed | over 5,000, with misses | 1,958, 4,194, 1,188, with none |
| New terms in 9 s with no fault | 0, 0, 0 | 1, 1, 0 |
| The nodes' cores with no fault | 1.13, 1.23, 2.20 | 1.29, 1.43, 2.37 |
| An idle node's cores | 0.15, 0.20, 0.16 | 0.14, 0.17, 0.17 |

At a load of 100 to 150 and 2,000 a second, before the work on crashes, a kill took 485 ms and a freeze 422. Three clusters at 4,000 a second on one machine overloaded it. A restart beside a dead node then
took 3.4 to over 5 s, a crash of all nodes 9 s or more to work off, and a kill or a freeze 0.4 to 5 s. With no fault there were no new terms in those runs.

**Missed, or not shown:**

- A rolling restart under 100 ms. The best run took 114 ms, on five nodes, where the slowest pin with no fault took 42. In the logs most handovers take 10 to 35 ms, and some 60 to 160. I did not find out why.
- A restart beside a dead node within 2 s, under load. It took 2.4 to 2.7 s on the starved machine, and a node was ready after 1.3 s with four callers.
- No false elections. The two new terms above may be such, or moves for balance; their logs were not kept.
- The nodes use 8 to 16% more CPU than 8dea747 did. How much of that is the flushes and the marks is not known.
- The idle cost is about the same, where I had expected half. Its profile is flat: a third is Go's scheduler, and the rest is spread over ticks, pulses and background work.
- A node that is cut off, and a machine lost for good at 80% of capacity, were not measured.

## The timeout went back to 300 ms

With 150 ms, the conformance suite's large batch cost its shard the leader in two of about eight runs under the race detector. The likely cause is that pulses share a connection with the entries, and wait
while a large one is encoded, sent and decoded. I first blamed a move for balance, and a reviewer showed that it was another shard's. The timeout is now 300 to 600 ms, and twelve runs passed. **All figures for frozen and cut-off
nodes, here and elsewhere, were taken with 150 ms, and will be about 150 ms worse.** A killed node is noticed by its hang-up, as before. Pulses on a connection of their own would allow the short timeout again.

## On etcd's Raft

The detector stayed, and the library's clock is never ticked. A node has one timer. Every 30 ms it sends one frame of pulses to each node that follows any of its leaders, on a connection that carries nothing else, so the timeout is
150 ms again. A pulse names its shard and term, so one replica's failure is still seen. It also carries the commit index, and Raft is shown it only if it has news.

`make grid` at 2,000 references a second on five nodes, on a machine that others kept at a load of 55 to 90. The figures are the slowest pin in ms, and no run had a wrong answer. The old engine was not run beside these.

| | First version | With the handover below | With all that follows, at a load of 41 to 54 |
|---|--:|--:|--:|
| No fault | 79 | 38 | 24 |
| Killed | 569 | 279 | 334 |
| Frozen | 293 | | 315 |
| Cut off | 639 | 406 | 281 |
| A rolling restart | 179 | | 44, 97 |
| A disk of 20 operations a second | | | 116 |
| A restart beside a dead node | 586 | | |
| All killed | 2,376 | 1,778, 1,057, 1,360 | |
| Then the p99 from 5 s on | 45 | 41, 12, 38 | |

A killed node is not noticed much sooner than a frozen one, most likely because its sockets close late.

**The two worst failovers were not elections.** In both, another leader had just begun to hand a shard *to* the node that died. The library refuses entries during a handover, so the arbiter lost its epoch, and its retries backed off for longer
than the handover took to fail. Now entries wait, and the handover is given up when the other voter has been silent for 120 ms. A fixed short limit would never let a leader behind 100 ms of delay finish one.

In the first rolling restart a handover took 4 to 37 ms until the next leader served. The slowest pin was 11 to 27 ms for four of the five nodes. The first node's stop fell into a stall that all shards had.

**One timer for the node had a price that I had not foreseen.** Whichever node's timer came first won all the elections, and balance then needed up to ten moves, seconds apart. Now one voter, chosen by the shard's number, stands 45 ms before the others,
or 200 ms after a start. In the next two runs of nine shards on three nodes, no leader had to move.

**A leader whose log hung handed over after 0.5 s at first.** On an overloaded machine that made a third of all moves, although such a leader still commits. Now it stays for 5 s, unless its shard stands still.

**A starved process still loses its shards.** With the machine overloaded, nodes stood still for 150 to 470 ms, and one such stall cost three shards their leader. The node now logs that.

## Slow disks never finished an election

`make power-cut` ran on a machine whose syncs took 0.5 to 1.7 s, and one shard had no leader for a whole minute. A candidate got 300 to 600 ms and then stood again,
so its votes always came for a term that it had left. A longer fixed timeout would make every split vote cost more. A timeout that follows the node's own syncs would
not see the voter's disk. So the first two elections get the same time as before, and each further one twice as long as the last, up to sixteen times.
With one write in 0.9 s on both surviving disks, the old code had no leader after a minute in five runs of five. The new code committed again in all five, which took 25 to 29 s with the cluster's start, on an overloaded machine.

## Slow disks never finished a handover

The audit ran on a machine whose syncs took 130 to 220 ms. With no fault, its three shards changed their leaders 51 times in four minutes, mostly for balance, and the
intended leader seldom won. The new leader is silent while it syncs its vote. After 120 ms the old one gave up and appended more entries, so nobody could vote for the new one.

| With one write in 240 ms on all three disks, and commits all the time | Handovers that succeeded |
|---|--:|
| As it was | 2 of 68 |
| The old leader waits longer by three times the other's last acknowledgement, and a voter waits three times its own sync before it stands | 26 of 39 |
| And no replica stands while its own vote is on its way to the disk | 24 of 24 |

Each wait is at most 1 s, and a few milliseconds on a healthy disk. The price is that a handover to a slow voter which then freezes holds up commits for up to 1.1 s.
