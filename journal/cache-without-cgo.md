# A new leader's cold cache, and Pebble without cgo

## The problem

Six 8-core machines had 200 million rows and served 20,000 references a second. When a node was cut off, a new leader was elected within 0.2 s.
But pins on its shards then took up to 5 s, and so did those on the other shards of the node that took over. After a crash of all nodes, the cluster needed 20 to 30 s to catch up.

I had blamed the disk, since a new leader has nothing cached. That was wrong: the probe beside the node synced in 3 ms or less throughout, and over two of its eight cores were idle.

An execution trace of the new leader showed the cause. In 2 s, goroutines waited 34 s in all for the locks of Pebble's block cache, and the arbiters waited 0.6 s of that inside
their decisions, up to 57 ms at a time. Pebble calls C's `calloc` and `free` while it holds those locks, and those calls took 1.1 s in all. We had limited C's allocator to two arenas, to
[bound its memory](compaction.md#memory-is-not-what-the-setting-says). A call that is slow also loses its processor, and then waits behind every runnable goroutine with the lock still held. That last step is my reading of the trace, and I did not test it alone.

## Options

Each figure is one crash of all nodes at 20,000 references a second, on the same machines, in the order run: the second, third, first, third and first option.

| Option | Time until no call missed its deadline | Calls that missed | A node's memory |
|---|--:|--:|--:|
| cgo with two arenas, as it was | 25 s; and once **never**, in 200 s | 77,000; millions | 2.2 to 2.4 GB |
| cgo with sixteen arenas | 30 s | 88,000 | 2.4 to 2.6 GB after a minute, and it would grow |
| No cgo, so the cache is on Go's heap | 5 s; under 10 s | 8,000; about 1,000 | 2.6 to 2.7 GB |

The hosts took up to two cores from some machines, and unevenly. I took these five runs for evidence, and made `make` build without cgo (527849f).

**That was wrong.** I had not compared the two in a calm. A run of all the faults without cgo had a p99 of 75 to 180 ms even between faults, where cgo had had 25 to 60 an hour before. So I switched between them under one load of 18,000 a second:

| | Pin p99 in a calm | Calls that missed after a crash of all nodes |
|---|--:|--:|
| Without cgo | 155 ms, and 211 after the crash | 40,000, over 25 s |
| With cgo | 55 ms, and 104 after the crash | 20,000, over 15 s |

The hosts took more from the machines during the first calm than the second, so this is not clean either. But the gain did not repeat, and the loss showed three times. I put it down to Go collecting a heap that is twice as large. So cgo is back (ffa6397),
and **the queue behind the cache's locks is still there.** What is left to try is an allocator with per-thread caches, or a cache that allocates outside its locks.

## An overload that outlasted its cause

The run that never recovered stayed at a tenth to a third of its rate through two more restarts. The run of all faults fell into the same state, and was still in it **four minutes after its load had stopped**.
The hottest shard committed nothing, the nodes refused 75,000 pins a second, and one had 13,000 goroutines queued for the lock of a connection that relayed them. Its heartbeats were late by a second, so it kept losing the lead.

The demand was our own. A pin whose caller gives up must be repeated until its answer is final, so that its hold can be released. The SDK did that for all such pins at once, so every second of overload added to the retries for good.
A host now repeats them one at a time for each shard (`route.Abandoned`). Both crashes in the table above had that change, and both recovered. That is two runs, and I did not bring back the lasting overload to see it cured.
A node still serves less than its capacity while it is offered much more, since nothing sheds calls before they have a goroutine.

## Three smaller changes from the same profile

They were made together (ac70e17). With them the nodes used 16.9 cores at 20,000 a second, against 20.3 before. But the catalog had been loaded afresh and one starved machine replaced in between, so only the profile's shares are comparable.

| Change | Share of a node's CPU, before and after |
|---|--:|
| A spill no longer looks for the row that a deletion removes, unless that row was put in the same buffer. The search was a cold read on every replica. | 7.2%, 1.2% |
| A parent's children are counted only if it has lately been given another. | 2.2%, 0.9% |
| A host probes only when a call has waited three times its recent average, and asks a second node only if the first is silent. In two minutes of load after a crash, probes had been one call in twelve. | not measured |

The last has a cost: after a slow spell, a host notices a failover up to a second later.
