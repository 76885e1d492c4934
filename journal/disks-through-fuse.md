# Should the kernel cache a volume's disks?

The target is half the speed of a local file, for a guest's cached disk. The plan was direct I/O: a guest has a page cache of its own, and the mount's read-ahead is one page, for the sake of memory. We built that first (05d9339), measured it, and then let the kernel cache the files (cd3c93e).

All figures are from one machine of 32 cores that others were loading heavily. That hurts a round trip to the agent far more than it hurts a local read, so take them as lower bounds, and as rough. The two versions were not timed alternately.

## In a guest

`make bench-vm ARGS=disk`, QEMU under emulation, as a percentage of the same guest on a local file. Medians and ranges of seven paired rounds, at a load average of 70 to 110:

| | Direct I/O | Cached |
|---|--:|--:|
| Read, 1 MiB | 40 (34 to 99) | 66 (39 to 161) |
| Read, 4 KiB at random | 71 (33 to 121) | 93 (32 to 137) |
| Write, 1 MiB | 45 (39 to 112) | 41 (32 to 59) |
| Write, 4 KiB at random | 66 (31 to 74) | 66 (41 to 109) |

Three earlier rounds at a load of 700 to 800 gave 19, 49, 76 and 81 for direct I/O, and 114, 94, 30 and 49 cached.

## On the host

`make bench-agent` runs `fio` on the mount and on a local file in the page cache. Percentages, as medians of three paired rounds, at a load of about 70:

| | Local, MiB/s | Direct I/O | Cached: read again | Cached: first read, or write | Cached, opened with `O_DIRECT` |
|---|--:|--:|--:|--:|--:|
| Read, 1 MiB | 23,000 | 9 | 28 | 4.5 | 7 |
| Read, 128 KiB | 17,000 to 20,000 | 6 | 32 | 4.7 | 7 |
| Read, 4 KiB at random | 2,500 to 3,000 | 2 | 104 | 1.6 | 1.9 |
| Write, 1 MiB | 12,000 | 18 | | 10 | 13 |
| Write, 4 KiB at random | 130 to 240 | 20 | | 28 | 26 |

A local read of 4 KiB takes 1.5 µs, and a round trip to the agent took 60 to 80. No tuning of the agent closes that gap; only not asking it does. Large reads from the kernel's own cache still reach only a third of a local file's speed. We guess that the local file has large folios and FUSE has single pages, and did not check.

## The choice

Cached, because it meets the target for reads in a guest, and costs writes little there. Firecracker cannot ask for `O_DIRECT`, so the default matters. **Large writes in a guest still miss the target, and on the host all but small repeated reads do.**

What it costs: first reads and large writes take up to twice as long on the host, and a block that was read can be in the page cache twice. That memory can be reclaimed. With QEMU, `cache=none` avoids both.

## What it broke

On a full disk, the bytes of a write that had failed with `ENOSPC` could be read back. The kernel keeps them in its cache, so a VM would have seen data that no checkpoint has. The test of a full disk found it. The agent now drops those pages before it reports the failure.

`memory.diff` and `state` stay uncached, because a checkpoint of QEMU changes them without the kernel's knowledge.

## The agent's memory

With 20 different volumes, each read whole, written with 64 MiB and checkpointed, twice and all at once, the server's peak was 463 MiB under `--max-memory 1GiB`, and 231 MiB under 256 MiB, in one run each. The smaller setting took 10 s instead of 6.

## Keeping a reader awake

Small requests were the worst gap of [all that we timed](durable-sooner.md#whole-files-again). A read of 4 KiB that reaches the agent had under 2% of a local file's speed.
In a profile of first writes, the overlay took 31%. Most of the rest was switching between threads and waking them. The kernel gives each request to the reader that has slept longest, so eight threads took turns.

These are thousands of random requests of 4 KiB a second, from `fio` on three cores at a load of about 100. Each cell has the medians of three runs, in turn with the unchanged agent, whose figure comes first.

| | Overwrites | First writes | Direct reads | Four writers |
|---|--:|--:|--:|--:|
| A reader polls for 100 µs after its answer, while the others sleep | 9.3; 9.4 | 6.9; 9.0 | 10.4; 17.8 | 7.5; 8.4 |
| The same, in a second run | 8.8; 10.0 | 8.7; 9.6 | 10.0; 9.8 | 5.7; 6.6 |
| A trial with one polling reader and no other | 8.8; 14.1 | 8.7; 14.8 | 10.0; 22.2 | 5.7; 9.3 |
| One reader during a streak, which sleeps | 7.9; 8.1 | 7.0; 7.6 | 9.0; 9.8 | 6.7; 6.7 |
| **One reader during a streak, which polls** | 7.9; **12.4** | 7.0; **10.0** | 9.0; **18.2** | 6.7; **10.2** |

Neither half gains much alone. Beside sleepers, the caller still pays for waking one, and that one may take the request. That design is `lab/alternatives/polling`.
The last three rows also make no garbage of a map's page at each first write. That was 4% of the profile, and its gain is lost in the noise.

The trial would let one request that waits for the store stop the host. So a streak begins only after 32 quick requests, one at a time, and ends at the first that is slow, late or not alone.
A watcher starts another reader after 1 to 2 ms with no progress. That delay is one price. The other is a core that polls during a streak, though it yields to any other thread.

**Small writes are still far from a local file.** Each must wake its caller on another core, and must reach the overlay and its checksums before it returns.
FUSE's write-back cache would hide that, but would move the writing into a checkpoint's pause, and report a full disk too late. It was not built.

## Mapped checksums, and parallel writes

A write of one block made four system calls, three of them for its checksum on the tmpfs. A file that is written often now has its checksums mapped. `BenchmarkOverwrites` went from 7.0 to 3.7 µs of processor time,
in three alternating runs. A fault, as on a full tmpfs, falls back to the system calls.

These are thousands of requests a second from `qemu-img bench -t writeback`, on 256 MiB. Each is the median of three interleaved runs, on four cores of a busy machine.

| | A local file | 0.3 | Mapped checksums | And no page cache, with parallel direct writes |
|---|--:|--:|--:|--:|
| Write 4 KiB, 32 at once | 149 | 14 | 15 | 41 |
| Write 4 KiB | 16 | 8.2 | 9.5 | 12 |
| Write 1 MiB | 3.6 | 1.2 | 1.2 | 1.5 |
| Read 4 KiB again, 32 at once | 161 | 138 | 140 | 91 |
| Read 1 MiB again | 3.7 | 2.8 | 2.9 | 1.4 |

**Through FUSE, the mapping's gain is within the noise.** Buffered writes to one file take turns in the kernel, so each costs a whole round trip.
The last column is a trial of one line in `openFlags`, which returns `FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES`. It still misses half a local file's speed, and halves repeated reads.
It was not taken. For just the VMMs' descriptors it may be worth that, since a guest has its own cache. But `mustSync` and the accounting of mapped pages go by the file, and would have to go by the handle.

## Asynchronous direct writes

The kernel keeps a FUSE file locked while a write waits for its answer, unless that write is both direct and asynchronous. QEMU can send those with no change to the agent.
These are thousands of requests a second from `qemu-img bench` on 256 MiB. Each is the median of three interleaved runs, on four cores of a busy machine.

| | Write 4 KiB, 32 at once | Write 1 MiB | Write 1 MiB, 4 at once | Read 4 KiB again, 32 at once |
|---|--:|--:|--:|--:|
| A local file, with QEMU's defaults | 100 | 2.0 | 2.7 | 100 |
| A volume, with QEMU's defaults | 9.9 | 1.0 | 0.9 | 105 |
| `cache=none` | 11 | 1.0 | 1.1 | 43 |
| **`cache=none,aio=native`** | **46** | **1.3** | **1.5** | 67 |
| `cache=none,aio=io_uring` | 42 | 1.0 | 1.6 | 52 |

With `aio=native`, parallel writes are 2.2 times slower than a local file's, and sequential ones 1.5. **With the defaults they are still 10 and 2 times slower.** The guide now names the options.

The agent could give every VMM's descriptor direct I/O, as in the trial above. That was not built. The kernel would then read straight into the guest's pinned pages, which write tracking does not see.
So each capture would need the extra stops that only `cache=none` has now, and the tracker could no longer tell from a descriptor's flags that it needs them.

## One reader for a file's queue

A streak ended as soon as two requests waited, so 32 writes at once woke a sleeping reader each, only to take turns at the file's lock. Small writes to the same file now continue a streak.

These are from `benchvm writes` on a quiet machine, with four cores. Each figure is how many times slower a volume was than a local file with QEMU's defaults, in three alternating runs.

| | Defaults, before | After | `cache=none,aio=native`, before | After |
|---|--:|--:|--:|--:|
| Write 4 KiB, 32 at once | 9.4, 7.9, 11.9 | 9.3, 8.2, 11.8 | 2.6, 2.1, 3.3 | **2.4, 1.9, 2.6** |
| Write 4 KiB | 2.3, 2.6, 2.2 | 2.4, 2.9, 2.5 | 1.4, 1.2, 1.1 | 1.2, 1.2, 1.3 |
| Write 1 MiB | 3.0, 2.9, 3.1 | 3.0, 2.9, 3.2 | 2.0, 2.0, 2.1 | 2.1, 1.9, 2.1 |
| Write 1 MiB, 4 at once | 3.4, 3.0, 3.0 | 3.1, 3.0, 3.1 | 1.6, 1.5, 1.4 | 1.5, 1.4, 1.7 |

The first row gained 7 to 21% in each pair, which is less than the runs differ among themselves. Single small writes with the defaults were 4 to 15% slower in each pair, for which I know no cause. **The aim of 2 is missed with QEMU's defaults, and about met with the two options.**

Direct I/O for every descriptor was tried again on that machine, with this change, in one run of two rounds. With the defaults, the four rows were 2.7, 2.6, 2.4 and 1.6, and reading cached blocks again took three times as long.
So it would miss the aim too, and would add stops to each capture. It was not taken.

What stands in the way is the kernel. A buffered write keeps its file locked for the whole round trip, so 32 writers get the rate of one or less. A large write is copied three times, or twice if it is direct, where a local file's is copied once.
FUSE's write-back cache would end both, at the price given above.
