# The engine

Dragonboat, of which this tells, [has since been replaced](raft-library.md).

## The problem

The arbiter needs consistent reads, ordered scans and a guarded write batch. The product's number is
grant latency under a scan, so the engine's commit is most of it.

## Options

These are earlier measurements (2027-01-04), from trials made before this code: one shard of 10 million
rows, three replica processes on 9 shared cores, real fsync, a concurrent scan, 40 s runs. A grant was 10
dependent reads and 5 writes, with no client hop.

| | Dragonboat + Pebble | PostgreSQL 15 + Patroni | etcd 3.7, embedded |
|---|---|---|---|
| p99 at 8,000/s, quiet machine | 5.0 to 6.5 ms | 37 to 38 ms | fell behind at 2,000/s |
| p99 at 30,000/s | 23 ms | 419 ms | saturates near 10,000/s |
| Leader killed or frozen | 0.3 to 1.1 s | 7 to 10 s | 0.3 to 0.9 s |
| Restart until serving | about 1 s | 0.7 s | over 60 s |
| A replica returns with an old disk | loses a write | loses it | loses it |

We took Dragonboat with Pebble for the first two rows, and built the [start gate](start-gate.md) for the
last. Its weakness is upkeep: one maintainer and no v4 release. It is pinned and not forked. The log is
Tan, because in those trials the default store silently dropped its tail after one flipped bit.

## Choices inside that

These came from reading Dragonboat's source. The alternatives were not measured.

- **One NodeHost for each replica**, not for each node. A NodeHost cannot let go of one broken log, and
  its workers are shared, so one replica's fsync would hold up another's. The cost is a ticker and two
  connections for each replica.
- **A fuse instead of a crash.** The libraries answer a bad disk with a panic in their own goroutines.
  A marker file and a supervisor would work, but a `kill -9` at the wrong moment would look like damage,
  and every shard on the node would pay. Nearly all those panics go through a logger, so ours halts the
  goroutine and has the replica reopened. The logger is global; it finds the replica by profiling labels,
  which goroutines inherit. (That was [replaced](raft-library.md).) A halted goroutine is leaked. A bare panic still ends the process.
- **Pebble has no log, and `Sync` does nothing.** Dragonboat holds up applies during `Sync`. We flush
  where it records the snapshot instead, which runs beside them.
- **Rows travel ahead of an empty snapshot.** Dragonboat's own way writes the whole shard to a file,
  acknowledges it, and only then loads it with applies stopped. Rows that are ahead of the log are
  harmless, as they are committed, so we install them first with one rename. Dragonboat is left with no
  files that matter, and gets a file system in memory. That also frees the data from the host name, which
  it puts in its paths.
- **Updates always carry the Raft state.** Tan takes an update with no state for a change of term, and
  syncs for it and for the next.
- **An election timeout of 500 ms**, not the trials' 300. A leader sends no heartbeats while it syncs.
  It went back to 300 once that was cured ([failover.md](failover.md)).
- **Charters go through shard 0's log.** Placing new shards by a formula over the founders needs no
  agreement, but stops working when a founder is gone for good.

## Measured here

Three engines in one process, on loopback and a real disk, on 32 cores that others kept at a load of 60
to 80. Each is one run, so take them as rough.

| | |
|---|---|
| Append and fsync of 1 KB, alone | p50 0.46 ms, p99 3.1 ms |
| Commit of 1 KB, one at a time | p50 1.2 ms, p99 6.4 ms |
| Loading 10 million rows of 113 B, in 1 MB batches | 32 s; six log files of 64 MiB were left |
| Rebuilding them on an empty disk | 26 s |
| Commits before and during that | p99 5.3 and 7.5 ms; the worst took 0.9 s, and we do not know why |
| 12 nodes, 48 shards: from start until all is even | 6 s |
| There, a node cut off until all others know its four new leaders | 0.6, 0.9 and 1.0 s; up to 1.7 s at a load of 190 |
| There, idle | 0.2 cores a node, a fifth of it planning, which now runs a fifth as often |

No shard of 10 GB has been tried.

## What failed

- **Handovers failed under load** (`TestFaultsUnderLoad -rounds 20`, seeds 2, 4, 5 and 6; the torture run
  saw it too). Dragonboat skips a campaign while any committed entry is unapplied, and the request to
  take over arrives right behind a commit. Each failure blocked the shard for 500 ms. Idle tests never
  showed it. The receiver now repeats the request to itself. The same seeds pass, and letting a replica
  in under load went from 486 failed commits to 1.
- **A full disk emptied logs.** Tan repairs a torn log by copying it, and renames the copy over the
  original even when the copying failed. On a small tmpfs that was filled under load, two of three
  replicas came back with logs ending at entries 0 and 123 of 5,205. The test *passed*, because the gate
  rebuilt them from the third; we saw it by reading the log. A failed write now halts Tan
  (`TestATornLogSurvivesARepairThatRunsOutOfSpace`). Five more fillings lost nothing, and all replicas
  were ready 3 to 4 s after each.
- **A snapshot with no bytes** is taken for one that was already used, with a bare panic. Every rebuild
  ended the process until it got a few.
- **A checkpoint during a rebuild's swap** found the rows closed, and stopped the replica. It recovered by
  itself, so again only the log showed it.
- **A lost voter stayed for ever** when there were fewer nodes than `replicas` (torture, seed 4): three
  working voters of four could not bear one restart. It is now dropped once three others work.
