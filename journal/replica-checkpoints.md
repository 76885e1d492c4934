# A replica's rows are in memory, with checkpoints

Rows were 30% to 37% of [a reference's cost](ten-times.md). Most of that was Pebble, the write-back buffer before it, and the caches that hid both. Once the tables in memory could hold any row, four questions were left:
how they become durable, how a start gets them back, where an hour of dead rows goes, and what happens when they do not fit.

All figures are single runs on three cores of a machine whose load was about twice its 32 cores. A quiet machine should do better.

## What each step gains

| Step | Measure | Before | After |
|---|---|---|---|
| Tables and checkpoints in place of Pebble | Applying, the rows' background work and digests, in `tidemark-lab bench` | 263 µs a reference, at 1,000 a second | 64 µs, at 2,500 |
| | Applying alone, which depends least on the rate | 94 µs | 44 µs |
| | Digests, which are paid by time | 0.10 cores | 0.03 |
| S2 in place of zstd for the bucket's log | Compressing a byte of a real log; of real rows | 7.1 to 7.7 ns; 5.3 to 6.0 | 1.9 to 2.7 ns; 1.3 to 1.5 |
| | The size that is left of each | 41% to 43%; 43% | 50% to 53%; 57% |
| Replaying the log as it is read | A start's peak, with 2.0 GiB of rows and 1.3 GB of log | not run; it held the log too | 2.2 GiB |

The first three rows compare two runs at different rates, with other changes between them. At 2,500 a second, zstd had taken 40 of shipping's 65 µs, because a head's entries are compressed again for each head until they become a segment.
Shipping was not profiled again with S2. Without its entropy coder, zstd saved only a fifth. Keeping each head's compressed frames for the next would save more at middle rates, and nothing at high ones, where entries go straight into segments.

`go test ./internal/engine/raft -run CostOfAReference -per-commit 100 -v` has three nodes in one process replicate writes like the catalog's, with synced disks, four shards of a million layers, and no shipping.
It held 100,000 references a second for 23.5 µs each. With 25 in a commit it took 48 µs.

| At 100,000 a second | About, in µs |
|---|--:|
| Applying twelve rows, three times | 12 |
| Checkpoints | 3 |
| Raft and its sockets | 3 |
| The write-ahead log, and its copy in each replica's log | 2.5 |
| Digests | 0.1 |
| The test's own work, Go's runtime, and the rest | 3 |

By the costs for each byte, shipping and bases add about 4 µs. What is left to gain is in applying, and so in writing fewer rows.

## Checkpoints

A checkpoint is all rows as batches, with checksums. The first design kept the small tables in Pebble, and so had two stores to keep in step. Now there is one file.
A recovery writes a base and the commits after it into such a file as they come. So neither it, nor a rebuild, nor the migration from Pebble needs the rows in memory twice.

The only choice is how much log a checkpoint waits for. Its cost for each reference falls with that, and a start's replay rises. It waits for between half and all of its own size, by chance, so that replicas do not coincide.

| One shard, on one core | Load | Replay |
|---|--:|--:|
| A real node with 25 million layers, from a cold disk | 8.6 s | 11.5 s |
| `BenchmarkRestart` with 5 million, and the longest log of random writes | 2.2 s | 5.6 s |
| The same with 10 million | 2.9 to 5.1 s | 11 s |

Shards start side by side. So 100 million layers in four shards should take 20 s, and 40 s at worst. In one shard they would take four times that. A node of that size was not run.
Three nodes with 12 million layers each, in three shards, started together on three cores in 15 s. That makes 125 core-seconds for 100 million, so a minute needs three shards and as many cores.
An image of the pages would load perhaps four times as fast. But it would make their layout a stored format, and the replay is the larger part.

**Pacing.** A checkpoint rests whenever the log's syncs are slow. At first nothing bounded that, and 1.5 GB took 56 s on a busy disk. On a disk that is always slow, it would have crawled until it was overdue, and then run at full speed.
Now it also writes at least eight times as fast as the log grows.

Two checkpoints of 430 MiB were forced under 800 pins a second, on a disk that other work shared. Most seconds had a p99 of 10 to 25 ms, with or without one. Stalls of 80 to 220 ms came both outside and inside them, so **that run cannot show the worst 10 s**.
But both ended with a stall of about 60 ms. Freeing a file of that size at once held up another file's syncs for 29, 71 and 67 ms, where they had just taken up to 19, 33 and 10.
In steps of 16 MiB it was 47, 23 and 15 ms, against 39, 13 and 15. So an old checkpoint is now freed in steps. The cluster was not run again with that.

**A replica that only goes back to the start gate keeps its memory.** A regrouping closes and opens the surviving replica, which took milliseconds with Pebble. A load takes longer than the others wait for their election.

## Ended rows

A reference leaves about 100 bytes of tokens and tombstones for an hour. At 100,000 a second that is 36 GB on each replica.

| Option | Why not |
|---|---|
| Always keep them in Pebble | Every cluster would pay for what only an hour of full load needs. |
| Map their pages from a file | Deleted layers lie among live ones, and a bad or full disk becomes a signal. |
| Sorted runs of our own | Tombstones' keys are scattered, so the runs need filters and merging, which is Pebble again. |
| Move them, and apply later deletions to Pebble | Pebble then runs ahead of the checkpoint. If a regrouping gives up those commits, the replica has effects of a history that it does not report. |
| **Move them only out of a durable checkpoint, and mark deletions in memory** | Chosen |

A move writes only what the checkpoint hides. So the files always give exactly the checkpoint's state, and applying never waits for a disk. Most replicas never open Pebble.
The price is that an old token, or the expiry of a moved row, is read from the disk. That has been tested, but not measured at full load.

The first version wrote each move's files with the options of Pebble's last level, as rebuilds did. Such a file marks its deletions as obsolete, and deleted rows came back. The test against a map found that in its first run.

## The limit on memory

Applying cannot refuse, so leaders refuse for their fullest replica. The limit follows what is *available*, and not what is installed, because several nodes may share a machine or a cgroup.
Refusing layers alone would not bound the rows, since a sealed layer can be published again and again. So snapshots are refused too, but later, so that uploads under way can finish.
Pages that one shard's deletions free go back to the system once the node is crowded, or they would be of no use to its other shards.

A recovery's log can be as large as its base, cold rows included, and it used to be loaded without any move, or any count against the limit.
Once a load passes the size in its checkpoint's header, it now moves the further ended rows, 8 MiB at a time, and reserves what the others take (`rows/spill.go`).
Sending them to Pebble while the checkpoint is built would have needed a third kind of write, which drops a hot row without hiding the cold one.
A start moves nothing while it replays its own log, whose rows were all in memory before it stopped.

## PostgreSQL

The design had a standby node follow each shard's log. Instead a leader loads its copy in the background, and reads through the old cache meanwhile, or for good if the copy does not fit.
A failover so takes no longer than before, and nothing is refused. The price is a scan of the shard for each epoch. Its gain was not measured.

The salvage keeps its scratch rows in Pebble, since the rules read any ordered rows. It loads a replica from a disk into memory, one at a time.
