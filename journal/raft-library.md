# Staying with Dragonboat, and how many replicas

## The problem

Dragonboat looks dormant, and about 1,500 of our lines work around it. An earlier trial compared it with `go.etcd.io/raft/v3` v3.7.0 and one log for the node. It had three processes, 12 groups,
400 commits of 2 KiB a second in each, and no rows. Its code is not in this repository.

| | Dragonboat at 8dea747 | etcd-io/raft |
|---|--:|--:|
| p99 of a commit | 4.0 to 6.9 ms | 3.3 to 4.9 ms |
| CPU for a commit | 1.2 ms | 0.8 ms (nearly no gain with 3 groups) |
| Idle cores with 12 and 100 groups | 0.6, 2.3 | 0.12, 0.12 |
| Longest gap, leader killed or frozen | 480 to 560 ms | 110 to 125 ms |
| The same, leader's log sync hung | 1,040 ms | 10 to 13 ms |

Moving would take about 2,000 new lines, a log with recovery among them, and the start gate would have to be proved again. So the cheap remedies came first.

## The choice

We stay. [A detector of our own](failure-detector.md) closes most of the gap in failover, and [marks](restart-marks.md) need nothing from the library. The move was not begun, because it could not have been
finished and tortured in the time there was. These remain, and are the reasons to make it later:

- **The CPU of a commit is unchanged.** In one profile at 3,000 references a second on a real disk, Raft took about half of a node's CPU: 19% for stepping, 16% for syncs, 8% for sending and 7% for receiving. That
  is system calls and wake-ups for each replica, and only one log and one connection for the node would share them. Leaving out the records that only move the commit index would save 2% at most, and was not built.
- **An idle replica still ticks,** so a node's idle cost grows with its replicas.
- **A leader whose sync hangs** holds its shard for about 0.8 s, by the timeouts.
- **Tan reads 32 KiB for each entry,** at a start and for every follower that catches up.

## The fuse

Dragonboat reports a broken rule through a logger that the whole process shares. `fuse` used to find the replica by parsing a goroutine profile for a label.

| Option | |
|---|---|
| Let the process end | Every shard on the node pays, and a replica that resumes by its mark could fail the same way for ever. |
| Read the goroutine's label through `go:linkname` | The same trick, on an even less public footing. |
| **End the goroutine, and have each replica look for its own** | Built. |

Errors of the disk never needed the logger: the log, the files and the rows that we hand to the libraries know their own fuse, and halt at once. For the rest, each replica asks for a checkpoint, which passes through all of
its workers. The one that gets no answer in 20 s has failed. That is slower than before, but its shard has gone on without it long since.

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
replicas do not help, so **a slow follower alone was not measured**. The advice rests on what each survives, and not on the tail: [replication.md](../docs/replication.md#three-replicas-or-five).
