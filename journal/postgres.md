# PostgreSQL as the second engine

**Recommendation: use the built-in engine.** In [the comparison](runs/peers.md) it held
14,427 to 16,604 references a second (`16b66de`), and it fails over by itself. The PostgreSQL engine held 11,304
to 13,444, taking turns with it. Choose PostgreSQL if you already run one with a failover that you trust, and want
nodes with no state. We keep both.

## Reads: a cache that knows what is not there

An arbiter reads one row after another, and each read would be a round trip. Many of them are misses:
is this token new, is this holder fenced. So a cache of rows alone would not do. This one keeps
*spans* of keys in which it has every row. A miss asks for the first row at or after the key, and so
learns the whole gap. Tokens sort by time, so one miss covers all later tokens. Nobody else writes
during an epoch, so the cache is exact, and the seam did not have to change.

With the default cache and 2 million layers, at 5,000 references a second, the database saw about 540
transactions a second, commits included. With 32 MiB, one-second steps passed up to 5,188/s, against
5,657/s with 1 GiB; but the long steps near 5,000/s had a p99 of 436 to 1,196 ms, against 132 to 151.
A catalog far larger than memory was not measured, and will be slower.

The arbiter later got [a cache of its own](hot-shard.md), above this one, so some rows are kept twice. That is
about 4 MB a shard. It has only layers, snapshots and links, and no scans or gaps, so it cannot take this one's place.
We tried: `10614aa` with and without the engine's cache, in turns, three times each. The load was 1,000 references a second for
20 s, on 500,000 layers, with everything on four cores and in memory.

| | Pin p50, ms | Pin p99, ms | Add p99, ms | A node's peak, MiB |
|---|--:|--:|--:|--:|
| Both caches | 1.9, 2.1, 2.1 | 5.8, 7.5, 7.0 | 7.5, 9.5, 8.7 | 765, 754, 815 |
| The arbiter's alone | 8.0, 6.7, 6.6 | 29.2, 22.1, 22.0 | 32.1, 24.2, 25.5 | 425, 540, 501 |

That is with the database on loopback; a network would add its round trip to every miss. Both stay.

Copying the whole shard into memory was not tried: memory must not grow with rows.

## Commits

One transaction, sent as one batch: a function that advances the guard or raises an error, one
`DELETE` and one `INSERT … ON CONFLICT` over arrays. A connection does not start its next transaction
until the standbys have answered for the last, so keeping several on the wire could save only the
round trip. Commits that queue up are merged into one transaction instead.

## Three ways in which PostgreSQL would have broken a promise

All three were found by thinking, and each has a test that fails when its defence is taken out.

- **A cancelled wait for the standbys is reported as success**, with a warning. The writer takes any
  warning to mean that the outcome is unknown.
- **Such a commit is visible**, as is one that a restarted primary had not yet sent. The sweeper could
  read a condemnation, delete the object, and a failover could then undo the condemnation. Every read
  fetches the guard with its rows, and counts only once this node has been acknowledged that far.
- **A node that freezes half way through sending a commit keeps the guard's row locked.** A new epoch
  first ends the earlier arbiter's connection.

The test of a promotion found a fourth, smaller thing: the first reads of the new epoch failed on
pooled connections to the dead primary. A new epoch now empties the pool.

Torture found nothing. Seeds 1, 2 and 3, with `--spares 1 --more-shards 2`, ran for 3, 8 and 1.5
minutes, with the data in memory. They kill processes, and so do not test PostgreSQL's syncs.

## The stalls were new log segments

At `503ccc3` the p99 was 110 to 138 ms at every rate from 1,836 to 7,000 a second. The first guess was
the stores' syncs and the writeback of the load. Moving the stores to memory cured the plain design,
and not the engine. The second guess was a checkpoint.

Sampling `pg_stat_activity` every 10 ms showed it (`6fad8e2`, 3,000/s, p99 101 ms). The log filled a
16 MiB segment every 2.1 s. A new database has none to recycle, so an arbiter wrote the next one full of
zeros while the other eleven waited for the log (`WALInitWrite`, 40 ms). Then both standbys did the
same, and all twelve waited for them (`SyncRep`, 70 ms). That is 5% of the time, and a p99 allows 1%.
A lower rate only makes the stalls rarer, which is why the search never found one that held.

The checkpoint made it worse. Once it began, full-page writes filled a segment every 0.7 to 0.9 s.

| 6,000/s for 20 s, 1 million layers, once each | Pin p99 | Add p99 | Load average |
|---|--:|--:|--:|
| As it was | 60 ms | 73 ms | 44 |
| Segments of 1 MiB | 79 | 95 | 25 |
| `wal_init_zero = off` | 48 | 58 | 41 |

The machine was too busy for these to rank the options, and small segments had 10 s with 16 and 20 ms.
We chose by reasoning. Small segments write as many zeros, in shorter stalls, and can be set only when
a database is made. Without zeros a segment is made in 0.5 ms, not 11, and a sync takes 0.2 ms, not 0.1
(a file written by hand, on ext4 with no journal; a journal will cost more). Growing the log before the
run, so that it recycles, was not tried. `max_wal_size` went from 4 to 16 GB, which was not measured
alone. A search now sees a checkpoint late or never, and so says nothing of their cost. The plain design
gets the same servers.

With both settings, a quiet machine had a p99 of 16 to 18 ms at 6,000/s, and 25 to 28 at 12,000.

## A dead node was not missed

The list of nodes was the table of leases, so a dead node left it in 1.5 s, and `status` said that all was
well. The audit found that. Listing the founders would have alarmed for ever about one that was stopped for
good, and would miss those that joined later. So a node whose leases run out moves to a table `lost`, and one
that is stopped just leaves. `node remove` takes it from there. The table is unlogged, as the leases are: a
logged write would make every renewal wait for the standbys.

## What is left

The first quiet search (`69d6851`, with the 16 GB) held 16,971/s for 4 s, then slowed down, and
ended at 4,082/s with 19 cores busy. The database's waits had not grown. **We did not find the cause.**
The nodes' cache had probably filled by then, but on a busy machine neither a small cache, nor an overload,
nor 140 s at 6,000/s raised their CPU or their heap much. Other work on the machine was not ruled out.

Looking for it showed that the heap's limit assumed a cache outside the heap, as Raft's is. It now
counts this engine's. The comparison also gives both engines `cache_mib = 4096`, because a node that
leads a third of the shards uses only a third of this cache. The next search (`a40acc1`, which
also has other gains, such as the arbiter's cache) held 10,141/s. At 12,000
to 14,000/s the machine was three quarters busy: 9 cores for the nodes, and 5 each for PostgreSQL, the stores and
the load. Its last two steps failed well below that, and were not looked into.

## The plain design was better than we thought

A first trial had it at 4,000/s. With each grant as one call of a function, `FOR KEY SHARE` as
the only lock that a grant takes, and a reviewer that locks only what already looks like garbage, it
held 8,000/s. 128 connections did better than 48 in short steps (8,000/s against 5,188/s). Its first
version dropped a connection whenever a caller gave up, and served under half of 5,000/s on an
overloaded machine; that was changed before it was measured, so that an overload does not add logins.

## Leases that stayed on the old primary

The promise check's `failover`, with seed 66, had nodes end each other's epochs about 190 times in 56 s. No answer was wrong. After one failed probe, a node connected to the first primary in its URL.
If that was the new one, its writers followed, but nothing told its leases to leave the old server. The node did not record which server it was on. Now it does, and any change moves every connection. A probe also tries its last host first.
