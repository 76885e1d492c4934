# The stall when a machine dies

Dragonboat, of which this tells, [has since been replaced](raft-library.md).

The timeouts below have since given way to [a detector of our own](failure-detector.md).

## The problem

At 503ccc3 the slowest pin took 1.04 s when a machine was killed, 1.36 s when it was frozen and 1.18 s when it was
cut off. The aim is under a second, and no stall on other shards. The benchmark now reports the slowest pin on each
shard, which showed two more stalls that the totals had hidden.

## Where the time went

Nearly all of it is the election. Dragonboat draws a timeout between one and two times its setting, which was 500 ms.
From the election to the new epoch takes a few milliseconds. With a frozen leader the SDK added up to 0.3 s, since it
asked each node who leads only four times a second, and left a deposed leader only after 500 ms.

| Option | |
|---|---|
| A timeout of 300 ms and nothing else | Dragonboat sends nothing while it syncs, so one slow sync deposes a leader. That is why it was 500. |
| Keep 500 ms, and narrow the random part | Dragonboat has no such setting. We could feed it ticks, but those also run the clock of its proposals. Not built. |
| Elect at once when the leader's port refuses | Helps only if the process dies and the machine lives. Not built. |
| **300 ms, and a stand-in** | While Dragonboat is silent, `wire` sends empty heartbeats or answers for it, for 500 ms at most. |

So a slow disk has more time than before, and a machine that stands still has less. The other price is that an
election needs the candidate's sync, a voter's and a round trip within the timeout.

Three smaller things, all by reasoning:

- The SDK asks ten times a second, and leaves a deposed leader as soon as it knows. It still does nothing for a call's first 250 ms.
- Two followers that ask for pre-votes at once both get them, split the vote, and wait another timeout. Now the one
  with the worse log, or the higher ID, gives way.
- A follower forwarded its last arbiter's `Begin` to the new leader, whose first epoch then ended at once. That was
  in the logs of most loaded runs. Forwarded proposals are dropped.

## Two stalls on other shards

**Leaders were handed to the frozen node.** Gossip takes 2 s to call a node silent. Until then it is ready and leads
nothing, so it is the best heir. Each such handover stopped a healthy shard for an election timeout, and the next try
waited 10 s, so the leaders stayed uneven. An heir must now have answered a heartbeat in the last 150 ms.
The runs below then showed one handover that failed, to a node that had just thawed and was far behind. So an heir
must also have acknowledged nearly all of the log.

**A node's return cost more than its loss.** After a thaw or a healed partition, every shard with a replica there
stalled, the slowest for 0.5 to 2 s. The follower answers seconds of queued heartbeats at once, and for each answer the leader
reads it the same 10 ms of log. Answers that come within 25 ms of the last are now dropped.

## Measured

Six nodes in network namespaces, 12 shards, 2,000 references a second, with the nodes, the store and the generator
on eight cores and their files in memory. A run kills, freezes and cuts off a node twice each, for 7 s. Three runs
of each commit, side by side and alternating cores. The figures are slowest pins in ms, over six faults. No run had
a miss or a violation. This is not the 8,000 a second on separate machines that the problem was seen at.

| | 80cf9c5 | 75cd6bf |
|---|--:|--:|
| Killed, its shards | 821–976 | 379–695 |
| Frozen, its shards | 706–1,023 | 494–634 |
| Cut off, its shards | 792–1,072 | 474–746 |
| Frozen or cut off, any other shard | 36–757; over 600 in 10 of 12 | 24–156 |
| Killed, any other shard | 53–96 | 36–107 |
| It is thawed or reconnected, any shard | 529–1,973 | 116–503 |
| It is restarted, any shard | 129–381 | 143–314 |
| Handover until the new epoch: median, 90th percentile | 19, 582 | 16, 38 |

With next to no fault (the 0.1% below), a second's slowest pin there is mostly 20 to 70 ms. Leaders were even 2 to 5 s after
the start, within 2.5 s of a fault, and mostly within 5 s of a return. Twice before and once after, they stayed uneven for longer
than I watched, which was 6 or 8 s.

**Still there.** While a follower catches up, pins take 100 to 500 ms for a second or two, probably because the leader
reads its log for it between commits. And on a starved machine, before ties were broken, one failover took 1.4 s. A second
round of election is still possible, and can pass a second.

**A slow disk.** Each node's file system was frozen in turn, at 1,000 a second (one run each, on a busy machine,
just before 75cd6bf). Six freezes of 400 ms began no new epoch on either side. Six of 700 ms began 19 before and
none after. A disk that hung for 3 s lost its leaders on both. With all six disks frozen together four times, for somewhat
over 400 and 700 ms, there were 20 and 50 before, and 10 and 35 after.

## The stalls of 270 and 510 ms

[trunk.md](trunk.md) left these unexplained. Our timers of 250 and 500 ms look guilty, but by reading they are not: the SDK's
only cut a call short after a change of leader, the trunk's only sends a ping, and a failed handover is logged. So I dropped
packets at random on the nodes' port, in the same setting, for 33 s, one run each:

| Loss | | Seconds with a pin over 200 ms | Their slowest pins, ms | p99, ms |
|---|---|--:|---|--:|
| 0.1% | 80cf9c5 | 0 | | 28 |
| 0.1% | 75cd6bf | 0 | | 32 |
| 1% | 80cf9c5 | 18 | 14 from 208 to 231; 344, 487, 647, 651 | 137 |
| 1% | 75cd6bf | 0 | at most 103 in any second | 23 |

A loss that TCP can only find by its timer costs 200 ms and a round trip, and all calls on the connection wait. That
gives the same picture, one cluster of stalls and a few at two or three times that, and those machines had counted hundreds of
timeouts. But it gives 215 and not 270, so this is **likely and not proven**. Our sockets now ask for a least timeout
of 20 ms (`TCP_RTO_MIN_US`). At 1% loss a node sent as many segments again as before, 0.6%.

## A leader that dies as a removal commits

`TestJoinReplaceAndAddShards` failed at 92ccec4, on two cores with the race detector: a shard with two live voters of three had
no leader for a minute. The test stops a node as soon as a move has ended. A replica takes up a new list only when it hears
that the change is committed, and the leader had died before saying so. The removed replica had heard by gossip, and was gone.
So the other two still needed three votes of four, until the dead node came back.

The hole was always there. It grew to 50 ms when the news of a commit began to wait for the next message. Sending that news at
once would only make it small again. Now a list carries the term of its entry, and a replica that hears no leader and has that
very entry takes the list as proof of the commit. `TestTheLeaderDiesAsARemovalCommits` stages it, and failed
three times of three without the fix. The first test is unchanged.

## On separate machines

At cc98723, twelve machines and 50,000 references a second: the slowest pin on the failed machine's shards took 1.5 s when it was frozen, 0.8 s when it was
cut off and 1.1 s when it was killed. On the others it was under 0.3 s. The spikes of 510 ms, which one three-machine cluster had shown twice a minute, were
gone from its next run with the shorter TCP timeout. But the 30-minute run at ba31c75 still had pins of 260 ms in five seconds with no fault, so that was not the whole cause.

One stall is **unexplained**. At 38,000 a second on twelve 4-core machines (714df69), one leader stood still for 1.5 s and was deposed, 80 s after a restart, while probes on every machine saw no
slow disk or clock. A second run with timers on the log and on applying did not show it.

## The queue after a failover

At d009461 the hottest of 24 shards had a new leader within a second of the kill, yet its slowest pin took 4.3 s. The slowest of each of four seconds ended at about the same moment, which is starvation
and not a queue. The backlog overloaded the new leader, and the SDK sent each refused call to the back of its lane, behind newer ones. Now such a call keeps its place (d952e31).

One shard on three 2-core nodes, 7,000 a second, the leader killed, alternately. The slowest pin took 2.3, 1.8 and 2.8 s before, and 1.5, 1.3 and 1.5 s after. **The run on separate machines was not repeated.**
A reviewer showed that refused pins could then keep a client's heartbeats from ever being sent, so those and fences got lanes of their own. What is left of the price: adds that another shard refuses as overloaded keep their places too, in the lane of their parent's shard.

## More on the stalls of 130, 260, 510 and 1,000 ms

In two runs at d009461 with five and six generators, nearly all of these were seen by one generator, on many nodes at once, while it was not late and the others saw those shards answer in 20 ms. The times
double. So they are between that machine and the nodes, and look like retransmissions; no packets were captured. Two stalls of 0.5 to 0.6 s were seen by every generator, each on one node's shards. **Those are unexplained.**
