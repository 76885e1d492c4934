# One door

## The problem

At twice their capacity in sandboxes' lives, nodes completed 57% of their peak, and took up to 35 s to recover. [The door](overload.md) turned calls away unread, and each client then paced its own retries.

- It exempted forks and refused their opens, so the nodes began lives that nobody could finish.
- A refused call waited in its client for up to 2 s, while cores were idle.
- It did not know a call's shard or tenant. Two governors, two queues on each shard, and a backlog on each connection made up for parts of that.
- Those queues counted calls in progress, also while they only waited for the bucket. One API key got 280 names a second, and none if it asked for 450.
- In an outage of the store, 53,000 calls each retried every 2 s, which took 3.9 of 4 cores.

## The idea

Refusing is what costs: it takes CPU, and it moves the queue to clients, which cannot see when a core is free. A call that waits at the node costs a kilobyte.
So the node keeps the queue, and there is one place where order and fairness are decided. [The rules](../docs/internals/admission.md#overload) replace the old door, the backlog, both governors, the shards' waiting queues and the Go SDK's budget.

## When is there room?

| Sign | What became of it |
|---|---|
| Calls in progress | Not built again. It counts those that wait for the bucket. |
| A rate that follows the wait for a core | Not built. On a machine whose host steals a third of its time, that wait is always long, and the rate would fall to its floor beside idle cores. |
| **Few goroutines are ready, just after Go has polled its sockets** | Chosen. It measures only the node's own queue, and wakes the door together with Raft's sockets, never ahead of them. |

The first version looked again at once, and took 6% of the nodes' CPU. Go polls before it steals work, so a thread that was free did nothing else.

## The size of a round

These are single runs on a busy machine, with two nodes on a core each, at about twice their capacity. A pin there waits for the bucket, and takes 47 ms without an overload.

| Calls in a round; a fork counts as | Lives a second | An open's median, ms | Another tenant's pin, ms |
|---|--:|--:|--:|
| 16; 1 | 1,000 to 2,300, in waves | 320 to 880 | 124 to 132 |
| 32; 16 | 1,200 | 60 to 76 | 55 to 75 |
| **64; 16** | 1,300 to 1,860 | 170 to 220 | 120 to 160 |

I had expected a small round to cost only a few idle moments. But commits and writes of the log take whatever CPU is free, and so crowd out a door that waits for idleness. A longer queue makes them larger and rarer.
The waves came from forks. One is cheap to start, so each lull let in thousands, whose opens then waited for half a second. The load's own two cores were nearly full in these runs, which is part of their times.

The turns were first 64, 16, 4 and 1. A life has three continuing calls, so those were served only as fast as forks made them, and their line never drained.
Larger ratios then starved a quiet tenant's pins during a wave, which is why a tenant with few calls waiting goes first.

## The result

Three nodes shared two cores of a busy machine, and both programs have sandboxes' calls on the multiplexed connection. They were offered 3,600 lives a second for 9 s, with 5 s for each call. Each row is one run.

| | Lives a second, over the whole run | Opens that timed out | Another tenant's pins that did |
|---|--:|--:|--:|
| The old door | 854 | 21,130 | 604 |
| Rounds of 48, with forks of 12 | 1,420 | 20 | 0 |
| Rounds of 96, with forks of 24 | 1,680 | 0 | 0 |

The finished door then ran the cases of `bench life`, again once each, with all nodes on two cores of that machine.

| Case | Result |
|---|---|
| 3,000 lives a second for 9 s, after 1,700 had given 1,390 | 1,220, 1,720 and 1,950 a second, in steps of 3 s. Another tenant's pins took about 200 ms, and none failed. |
| Its end | The backlog took about 5 s, which is its callers' patience. **A pin's p99 was under 50 ms only after 6 s.** |
| A storm of 5,000 lives | The p99 of a whole life was 2.7 s. |
| One API key sets names | All of 1,900 a second, with a p99 of 162 ms. Offered 4,000, it got 2,160. |
| One node of four is killed, at 800 lives a second | No call failed. A pin's p99 was 239 ms in the first 2 s, and 43 ms in the next. |
| The store is frozen for 18 s | The nodes took 1.1 to 1.3 cores, against 1.7 before, however long the backlog grew. That is the first tries of new calls. **The backlog of 13,000 then took 6 to 9 s.** |
| A purge of 8,000 sandboxes | It took 1.6 s. **A pin's p99 in those 3 s was 64 ms.** |

Four cases then ran side by side on a 32-core machine of their own, three times (96da199d). The nodes had four cores, and three in the outage. The old door was not run there. No run had a violation.

| Case | Result |
|---|---|
| 6,000 lives a second for 9 s, after 3,200 had given 2,340 to 3,140 | 3,020 to 4,270 a second in each step of 3 s. So that was only 1.5 to 2 times the capacity. Another tenant's median was 33 to 73 ms. |
| Its end | A pin's p99 was 62 to 104 ms from 3 to 6 s later, and 28 to 56 ms in the next 3 s. |
| A storm of 10,000 lives | The longest took 5.0, 3.0 and 3.1 s. Another tenant's p99 was 0.4 to 1.8 s at its worst. |
| One node of four is killed, at 1,600 lives a second | No call failed. A pin's p99 was 71 to 104 ms in the first 2 s, and 18 to 51 ms in the next. At the node's return it was 98 to 352 ms. |
| The store is frozen for 15 s | The nodes took 1.3 to 2.0 cores, against 2.5 to 2.7 before. The backlog was gone within 6 s. |

## What it costs

- A node reads and authorises a call before it decides about it. Over plain HTTP that is a large part of the call, and a waiting call keeps its connection. TLS handshakes do not pass the door.
- A surplus call usually ends at its deadline while it is at a node. The SDK then waits up to 50 ms more, to learn that the call never started and need not be undone.
- A backlog keeps the cores full until it is gone, so new calls see the times of a full node meanwhile.
- Calls that a limit refuses as `overloaded`, while their shard waits for a slow store, are still retried every second or two. On sixty machines in such a state, nodes answered 10 adds for each reference.
- A tenant is as the request claims, before its grant is checked. A false claim is denied afterwards, and a caller gets 320 denials a second.
