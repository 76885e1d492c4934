# Young rows stay in memory

The buffer has since given way to [rows in memory](replica-checkpoints.md). Its code is `internal/engine/raft/writeback` in 1eaaa134.

## The problem

A reference is about 16 writes on each replica, and most are undone within a minute: holds, queue entries,
four new snapshots in five. Pebble treats them like any other. In a profile of three 4-core machines at 9,000 a
second (6fad8e2), its memtable's skip list took 14% of the nodes' CPU, flushes and compactions 8%, and point reads 15%.
A read of a row written a second before cost 8 to 10 µs, and those reads were what filled a hot arbiter ([hot-shard.md](hot-shard.md)).

## Options

| Option | |
|---|---|
| Huge pages for the memtable and cache (`glibc.malloc.hugetlb`) | One run: 4.2 cores against 4.4, and a worse p99. Noise. |
| Keep the tables of holds and queues wholly in memory | A purge's backlog has no bound, so memory would grow with rows. Not built. |
| Have the catalog say which writes create a row, so that a delete can cancel them | A wrong hint would bring a row back, on some replicas only. Not built. |
| **A write-back buffer in front of Pebble** | `internal/engine/raft/writeback`. The Raft log already makes commits durable. |

The buffer is a B-tree for each table. It needs no hints: it knows each table's highest key on disk, and most tables
grow at their end. Beyond that key a delete leaves no trace, and a read or a scan never asks Pebble. Other deletions
are checked against the disk when the buffer is spilled, as one sorted batch that bypasses the memtable.

## What it gave, and two wrong guesses

These machines share their hosts, and the same build's CPU differed by 20% between runs. So profiles say more than
totals. Applying a write fell from about 1.3 µs to 0.7. I had expected a quarter of the node's CPU back, and got
less than a tenth: at 9,000 a second three nodes used 3.5 and 4.6 cores with the buffer, and 4.4 and 4.1 without.

**The first version made p99 worse.** Its entries had a slice in them. An execution trace showed commits waiting 14 to 30 ms,
all inside one cycle of Go's collector, which took 74 ms and came every three or four seconds. That is 2% of the time,
so it *was* the p99. With offsets in place of pointers, a cycle takes 15 to 30 ms. A heap profile taken for the same
reason showed that the mark and the reconciler made 18% of all garbage, one escaping variable for each row.

**Spills come in bursts.** A spill, its flush and the compaction after it take a core or two for a few hundred
milliseconds, and Go has no priorities. Now they rest 2 ms after each 1 ms of work, unless the buffer fills fast or
compactions fall behind. Twelve 4-core machines, 33,000 a second, just before 714df69; p99 of pins in ms, in the order run:

| | Paced | Not | Paced | Not |
|---|--:|--:|--:|--:|
| 20 s each | 46 | 34 | 51 | |
| 40 s each | 34 | 39 | 30 | 39 |

The short runs say no and the long ones yes. I kept it, on the longer runs and on the trace; it is not proven.

## Against plain Pebble, again

71719af has a switch, `TIDEMARK_PLAIN_PEBBLE=1`, that sends every write to a memtable of the buffer's size. Six nodes with 18 shards and 5 million layers
ran on one quiet machine, at 8,000 references a second from 2,000 clients, for 7 s each.

| The nodes' cores; pin p99 in ms | With the buffer | Plain Pebble |
|---|--:|--:|
| First round | 13.3; 32 | 14.3; 39 |
| Second round | 14.7; 26 | not finished in the time allowed |
| Third round | 14.4; 41 | 15.1; 31 |

Plain Pebble took 5 and 7% more CPU, and the p99s do not differ. The buffer stays, and the switch was removed. That is a small gain for so much code of our own, and it rests on two
pairs of runs. They were too short for much compaction, which is what the buffer should spare most.

## What a review found

- **A checkpoint could hold up every write.** `Flush` waited for one spill, took the writers' lock, and then waited for
  another that a write had begun meanwhile. It needs both buffers to be full. `TestAFlushHoldsUpNoWriteThatHasRoom` failed before 19b580b.
- **Long keys were passed one by one.** An entry has only 25 bytes of its key, and names can share more. With 200,000 such
  names in the buffer, a read took 5.7 ms at 99f8a5b. Since 19b580b it halves its way there, in 4 µs (one run each).

## What it costs

- It is our own code where a library's was, and the rows' durability rests on it. It is tested against a map, through crashes.
- The buffers are on Go's heap. They take half of `cache_mib`, as the memtables did, but the heap's slack comes on top:
  a node at 20 million layers went from 1.4 GB to 1.9.
- A long scan makes the next writes copy the tree's nodes. So a scan first tries to take its few rows under the lock.
