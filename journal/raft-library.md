# From Dragonboat to etcd's Raft, and how many replicas

## The problem

Dragonboat looks dormant, and about 1,500 of our lines worked around it. An earlier trial compared it with `go.etcd.io/raft/v3` v3.7.0 and one log for the node. It had three processes, 12 groups,
400 commits of 2 KiB a second in each, and no rows. Its code is not in this repository.

| | Dragonboat at 8dea747 | etcd-io/raft |
|---|--:|--:|
| p99 of a commit | 4.0 to 6.9 ms | 3.3 to 4.9 ms |
| CPU for a commit | 1.2 ms | 0.8 ms (nearly no gain with 3 groups) |
| Idle cores with 12 and 100 groups | 0.6, 2.3 | 0.12, 0.12 |
| Longest gap, leader killed or frozen | 480 to 560 ms | 110 to 125 ms |
| The same, leader's log sync hung | 1,040 ms | 10 to 13 ms |

Moving would take about 2,000 new lines, a log with recovery among them, and the start gate would have to be proved again. So the cheap remedies came first.

## The cheap remedies were not enough

[A detector of our own](failure-detector.md) and [marks](restart-marks.md) were built on Dragonboat first. On six machines the slowest pin still took 1,163 ms with a leader killed, 578 with one frozen and 618 in a
rolling restart. The timeout then had to go back to 300 ms, because large entries held up the pulses. Raft took about half of a node's CPU, in system calls and wake-ups for each replica, and only one log and one
connection for the node can share those. So we moved. **e013007 has the Dragonboat engine as it was measured then, and 38fa4f1 is the last commit with it.** The start gate, the marks, the rows and all decisions stayed as they were.

## One log for the node

Only the first of these was built. The others fell to reasoning.

| Option | |
|---|---|
| **A short write-ahead log for the node, and a log for each replica that is synced lazily** | Every byte is written twice. In return the shared log holds only seconds, and a shard's directory is complete after a clean stop. |
| One log that holds all entries, with an index for each shard | A stopped shard, or a rebuild that needs 8 GiB of one shard's log, pins every file, so live entries must be copied forward. One flipped bit can hit any shard at any time. Deleting, restoring or setting aside one shard's directory no longer means what it says. |
| A log for each replica, each with its own sync | The cost that we wanted to be rid of. |
| Pebble as the log | The trial found it a poor one: entries live for seconds and are still flushed and compacted. |

The write-ahead log knows nothing of Raft. It says "these bytes go at this position of that file", so repeating it is harmless. Each run of a replica has a random number, which is in each of its records and
in the name of an empty file in its directory. That is what keeps a crash's leftovers out of a directory that an operator has emptied or replaced.

A batch is written only after the one before it is synced. So a faulty batch with no other behind it may be torn and is dropped, and one with another behind it is damage. Damage stops only the replicas
whose *last* write may have been in it; for the others, their own checksums show whether anything is missing. A flipped bit in the very last batch looks like a torn write. That makes an old disk, which the mark and the gate catch.

Each segment of a replica's log begins with a committed entry, the member list as of it, and all entries after it. So a start reads only from the segment that the rows need, there is no index, and a restarted leader
still serves its whole log. Dragonboat forgot everything before its last flush, so after a restart it rebuilt followers that were a minute behind.

## Driving the library

It has no goroutine. Whoever has an event runs it under the replica's lock, and nothing under that lock waits for a disk. Three things took some thought.

- **Its asynchronous mode does not apply entries that the local disk lacks.** So we tell it at once that entries are stored, and hold back only votes and acknowledgements, its own included. A leader whose disk hangs then
  commits through two followers.
- **That mode sends requests for votes before the term is durable.** Two followers could elect a candidate that forgets the term in a crash, and wins it again with other entries. We hold those requests too. This was found
  by reading; a test shows the election, and not the crash.
- **It reads old entries in the middle of a step,** and has no way to be told to wait. We say that they are gone, say that the snapshot is not ready, and read the segment in the background.

A broken rule is now a panic in a goroutine that knows its replica. So the search for which replica had lost a goroutine is gone.

## Measured

**All of this is from one 32-core machine that others kept at a load of 40 to 150, and only the CPU times say much.** Three nodes with nine shards, logs on one shared disk, full marks back to back, 15 s each.

| The nodes' CPU for a reference, µs | Dragonboat | etcd-io/raft | Ratio |
|---|--:|--:|--:|
| 2,000 a second, side by side | 2,255, 2,091 | 1,436, 1,217 | 0.64, 0.58 |
| 4,000, side by side, four processors each | 1,317 | 928 | 0.70 |
| 4,000, in turn | 1,894, 1,098, 1,069 | 1,095, 767, 819 | 0.58, 0.70, 0.77 |
| 4,000, in turn, collector paused | 1,570, 1,454, 1,448 | 1,068, 748, 1,355 | 0.68, 0.51, 0.94 |

In a profile at 4,000 a second, the log took 7% of a node's CPU, and the network with Raft's steps 6%. One sync served two or three replicas.

**Latency was not shown to be better, and on that machine it was more often worse.** Side by side, the median pin took 16, 38 and 17 ms against 12, 19 and 15. One cause is certain: a write now waits for the sync that is under way
before its own begins, which is half a sync more. Another was that one node won most elections at a start ([since fixed](failure-detector.md#on-etcds-raft)); the last of those three pairs is from after that.
Five pairs at 4,000 to 8,000 a second overloaded the machine with both engines, and are left out of the table. The new one missed more calls in each, and used more CPU for a reference in three. It also [moved leaders needlessly](failure-detector.md#on-etcds-raft) in them, which has been fixed but not measured again.

An idle node with nine replicas used 0.21 cores against 0.23, in one pair. I had expected far less. But an idle shard is not idle: its background work makes 13 commits a second, eight of them to advance the horizon and to look for expired tokens.

Tried and left out:

- **Direct writes with `O_DSYNC`.** A sync of 8 KiB took 172 µs instead of 203, and 51 µs of CPU instead of 75. That is 1 or 2% of a node, and needs a second path for file systems that refuse it.
- **Cutting all shards' groups at the same moments,** every 5 ms by the clock, so that more share a sync. Two pairs were too noisy to show anything.

## Rebuilds, and gossip

A node took all its rebuilds at once, and they filled its disk ([slow-machines.md](slow-machines.md#on-six-machines)). The sender now says how large its rows are, and the receiver takes two at a time, if they fit above its reserve. A replica that
cannot fit counts as stopped, so it is moved elsewhere and does not wait for ever.

Every node asked every other for its report twice a second. Nodes that share no shard need only each other's news, which still comes at once. For the rest they now ask so seldom that a node gets ten such reports a second in all.
At sixty nodes that is about 46 requests a second from each, and was 113, by arithmetic; it has not been run at that size. Having one node collect and hand out the loads would save more, and add a role that can fail.

## Three replicas or five

Five nodes, five shards, 1,000 references a second, files in memory (`lab/failover/measure.py`). The two clusters ran side by side, three times, on a machine
that others kept at a load of 97, 93 and 596. So only the CPU times say much.

| | Three | Five |
|---|--:|--:|
| The nodes' cores | 2.30, 1.58, 0.98 | 3.43, 2.13, 1.26 |
| An idle node's cores | 0.08, 0.08, 0.05 | 0.11, 0.11, 0.08 |
| Slowest pin with no fault, ms | 51, 115, 326 | 42, 105, 253 |
| With one node paused for 80 ms of each 100 | 123, 268, 1,917 | 183, 549, 1,253 |
| Through a rolling restart | 140, 291, 844 | 114, 244, 436 |

Five cost 29 to 49% more CPU, and two thirds more disk. Their slowest pin was lower in each round with no fault and through the restarts, by less than the rounds differ. The paused node also led a shard, which five
replicas do not help, so **a slow follower alone was not measured**. The advice rests on what each survives, and not on the tail: [replication.md](../docs/internals/replication.md#three-replicas-or-five).
