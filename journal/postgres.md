# PostgreSQL as the second engine

**Recommendation: use the built-in engine.** In [the comparison](../docs/results/peers.md) it held
13,188 and 15,101 references a second. The PostgreSQL engine held no rate for seven seconds at a p99
of 50 ms, though it lost and mistook nothing. Choose PostgreSQL if you already run one with a failover
that you trust, want nodes with no state, and can live with a p99 of 100 to 200 ms, or have measured
better on your own database. We keep both.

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

## The stalls, which are not explained

In one run the p99 was 110 to 138 ms at every rate from 1,836 to 7,000 a second, but for two
one-second steps with 15 and 17 ms. That looks like a stall of a tenth of a second every few seconds.
The engine writes about 2 KB of log for each reference, so at 3,000/s it fills a 16 MiB segment
every two or three seconds. The suspects:

- A new database has no segments to recycle, and all three servers fill and sync each new one on the
  same disk. Against this, the plain design does so too, and held 8,000/s.
- Loading 2 million layers writes 1.9 GB of log, just short of what starts a checkpoint. So one
  begins during the run, with its full-page writes.

The first guess was that the stores' syncs and the writeback of the load were to blame. On a shared
machine, three quarters of the arbiters' samples were waits for the log or the standbys, while the log
was a fifth of what the disk wrote. Moving the stores to memory and syncing after the load did cure
the plain design, and did not cure the engine. Next: sample `wait_event` through a stall on a quiet
machine, with recycled segments and a disk for each server.

## The plain design was better than we thought

The design's trial had it at 4,000/s. With each grant as one call of a function, `FOR KEY SHARE` as
the only lock that a grant takes, and a reviewer that locks only what already looks like garbage, it
held 8,000/s. 128 connections did better than 48 in short steps (8,000/s against 5,188/s). Its first
version dropped a connection whenever a caller gave up, and served under half of 5,000/s on an
overloaded machine; that was changed before it was measured, so that an overload does not add logins.
