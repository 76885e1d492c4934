# Thousands of checkpoints

This measures whether a sandbox that lives for long stays cheap to store and quick to resume. [Volumes](../../docs/internals/volumes.md) explains the merging that it depends on.

`make bench-generations` takes 2,500 checkpoints of a synthetic guest, one straight after another, and keeps only the newest. The
guest has 256 MiB of memory and 512 MiB of disk, starts from a shared template, and writes 2.2 MiB between checkpoints on
average, in amounts that vary widely. It runs once on one host, and once moving to a host with an empty cache after every
checkpoint. Every byte of the last snapshot is checked. There is no VM, so each checkpoint is given the list of a working set at its worst: 48 KiB that are new
each time and do not compress. A real guest's list had up to 39 KiB before compression. All the figures include those bytes.

The results are from commit c9eb123, on a machine that ran nothing but benchmarks, with four cores for each run. Each cell has the runs with seeds 1, 2 and 3.

| | Must | Aim | On one host | Moving |
|---|--:|--:|--:|--:|
| The sandbox's stored bytes over its readable ones: median | 2 | 1.5 | 1.34, 1.33, 1.32 | 1.29, 1.29, 1.27 |
| The same, at its worst | 2 | 1.5 | 1.60, 1.60, 1.59 | 1.51, 1.51, 1.51 |
| MiB stored at the end, of which about 170 can be read | | | 199, 178, 215 | 192, 212, 188 |
| MiB more that only the mapped memory file keeps | | | 39, 46, 49 | 0, 0, 0 |
| Bytes uploaded over bytes written | | | 0.98, 0.98, 0.97 | 1.01, 1.00, 1.00 |
| **Bytes uploaded over the changed blocks, compressed** | 5 | 3 | 3.45, 3.47, 3.43 | 3.57, 3.52, 3.54 |
| Depth: median | | | 16, 15, 15 | 14, 14, 14 |
| Depth: greatest | | | 41, 40, 38 | 18, 18, 18 |
| PUTs for a checkpoint, with merges | | | 1.1 | 1.2 |
| GETs for a checkpoint, with merges and opens | | | 0.1 | 38 |
| Milliseconds to publish to a local store: median | | | 24, 24, 24 | 27, 28, 27 |
| The same: longest | | | 191, 433, 181 | 1,226, 1,122, 1,215 |

The mapped file's chain is whatever the sandbox had when it was last resumed, here at checkpoint 100. After a large merge it can be
a whole second copy, until the volume is closed. A merged layer that waits for the next checkpoint is in the bucket too, and is not in the ratios.

With `-keep N`, it compares the bytes in the kept checkpoints' chains with those that they can read. The aim is 2. These are the mean and the worst
of one run each, with `-interval 100ms`, on a busy machine. The worst comes just after a merge, while older checkpoints keep the layers that it replaced.
The two runs in bold were above 2 after 2% and 7% of their checkpoints.

| Guest | Keeps 1 | Keeps 3 | Keeps 10 |
|---|--:|--:|--:|
| As above, with `-checkpoints 250` | 1.27, 1.55 | 1.30, **2.38** | 1.36, **2.31** |
| Rewrites one MiB each time, with `-rewrite -checkpoints 100` | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.00 |

A cold resume of the last snapshot is compared with one of the first, in ten alternating rounds, with 20 ms and 100 MB/s a stream
in front of the store. These are ratios of the medians.

| The last over the first | Must | Aim | On one host | Moving |
|---|--:|--:|--:|--:|
| Time to open (28 to 31 ms for the first) | 1.5 | 1.1 | 1.16, 1.14, 1.14 | 1.21, 1.25, 1.10 |
| Time until the hottest 32 MiB of memory are read too (101 to 111 ms for the first) | 1.5 | 1.1 | 1.37, 1.12, 1.44 | 1.27, 1.41, 1.20 |
| Bytes fetched for that (14 MiB for the first) | | | 2.2, 1.3, 2.5 | 2.0, 2.4, 1.7 |

So every target was reached, and the aims for uploads and for the last resume were missed. **The last resume has little margin.** Its cost does not grow with the number of
checkpoints, but it depends on how long ago the last large merge was, and [earlier runs](../checkpoints.md#2500-checkpoints) on a busy machine gave up to 1.9.

## A real VM

`make bench-vm ARGS="-checkpoints 1000 age"` does the same with [the real guest](vm.md#how-it-is-measured), which moves to a new host after every hundred
checkpoints. This is one run of 1,000 checkpoints, at the same commit. A run of 2,500 was not made. The figures are medians and ranges of ten samples or paired rounds.

| | |
|---|--:|
| The sandbox's stored bytes over its readable ones | 1.27 (1.03 to 1.42) |
| Depth | 21 (9 to 24) |
| The working set's list, KiB | 30 (26 to 37) |
| MiB uploaded for a checkpoint on average, with merges and the growth of the bucket's ballast | 3.1 |
| The last snapshot's cold first answer, over the first's | 1.08 (0.86 to 1.57) |
| The same, until a new command is done | 1.10 (1.05 to 1.22) |

The journal has [the speed of cached reads and writes](../overlay.md#reading-blocks-that-are-in-layers), and
[the memory that twenty volumes take](../checkpoints.md#memory).
