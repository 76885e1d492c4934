# Compaction, and what else a node spends its time on

All runs: three 8-core virtual machines for the catalog, 6 shards, 20 million layers, 20,000 references
a second, one run each on a fresh catalog. The machines' processors differ, and their traffic goes
through tunnels that take up to a core.

## The problem

p99 sat near 20 ms and jumped to 200 or 300 ms every ten seconds or so. Throwaway probes logged each
slow sync, apply, decision and wake-up, and each flush and compaction. In 30 s a node flushed 110 MB and
compacted 2,500 MB: **each 10 MB flush rewrote all 200 MB of the next level**, and since a node's six
replicas fill at the same rate, they all did it at once. Most of a flush is the ends of a few tables, but
deleting old snapshots puts a few keys everywhere, and that is enough to overlap everything.

| Settings | Compacted for each byte flushed | Pin p99, two generators |
|---|--:|--:|
| As first written (compact L0 at every flush, base level up to 256 MB) | 21–24 | 420, 127 ms |
| No compression, no compactions for reads or tombstones, one at a time, paced deletes | 21–23 | 117, 123 ms |
| That, with a 32 MB base level, four flushes at a time, and memtables of uneven sizes | 4.0–6.0 | 100, 53 ms |
| **That, with files cut at each table's end** | **1.9–2.8** | under 50, 68 ms |

My guess had been the second row: that tombstones and the mark's reads were provoking compactions. They
were a third of the bytes, and without them the ordinary kind took their place. What was left of the
tail in the last two rows was on the network ([trunk.md](trunk.md)).

**What it costs.** Reads look at up to four more files' filters. Without compression and with
copies of ancestors, rows take 150 B a layer at 200 million. Compaction's share grows with a shard's
depth, so these short runs flatter it; the hour-long run in `docs/evidence/benchmarks.md` showed no drift.

## Reads in the order

An arbiter is one goroutine, and each point read costs it 6 to 9 µs even from cache. A pin made four and
then one for each layer. Now the chain is read after the commit, by the caller's goroutine; the snapshot's
row is fetched before the turn, so that a disk read holds up nobody else; its head is not read, because a
snapshot's head is sealed; and admitted holders are remembered. A release whose snapshot still lives
proposes nothing, which saves two writes on each replica and a cold seek.

## The mark

The baseline marks at 250,000 layers a second on each shard, back to back, which at only 1,000 references
a second kept the nodes at 3.6 cores. The rest between pages is now doubled. That is a trade and
not a gain: a full mark takes twice as long, 72 s for 200 million rows on 24 shards.

## The next bottleneck, as it looked then

At 25,000 a second the profile is flat: point reads 20% (13% of all samples are in the memtable's skip
list, for reads and writes), applying 12%, the collector 7%, presigning 5%, the HEAD before sealing 4.5%,
log syncs 4%. The largest idea left is to keep rows that live for seconds (holds, queues) out of the LSM
tree altogether, so that a put and its delete cancel in memory.

On twelve machines it is one hot shard: a pin must commit where its layer is, so the top template's pins,
and their releases, all pass through one arbiter. Pinning through the links that other shards already have to
that template would spread them. [write-back.md](write-back.md) and [hot-shard.md](hot-shard.md) say what came of both.

## Memory is not what the setting says

With `cache_mib = 1024`, a node sat at 2.9 GB: 1.1 GB of Go heap, which I had allowed so as to collect less
often, and 1.7 GB outside it for a 1 GB cache, probably the C allocator's waste. I had read "stable for half an
hour" as "bounded". A burst of calls added 0.7 GB, and a 3.6 GB limit killed nine of eleven nodes, each death
loading the rest.

**I then made the same mistake again.** With the [write-back buffer](write-back.md) the cache was halved, nodes peaked at 2.9 GB at
80,000 a second, and I took that for a bound. Fourteen minutes later, at a tenth of that rate, a 3.5 GiB limit began to kill them; four died, and a shard
stopped. `/proc/PID/smaps` had what I should have looked at the first time: 2.2 GB in 60 to 70 of glibc's arenas, for a cache of
512 MB. A thread that waits for the disk makes Go start another, each thread gets an arena, and an arena keeps the most that it
ever held. Nodes whose rows fitted in memory had 22 threads and 1 GB there, which is why smaller runs never showed it. The binary now asks
glibc for two arenas (ba31c75). The same run, with some thirty rebuilds in it, then stayed under 2.2 GB for half an hour. Whether
the shared arenas cost latency is open: they were slower in three of five [noisy pairs](runs/one-machine.md).
