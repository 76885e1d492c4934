# The layer format

This is the story of version 1. [Version 2](layer-format-2.md) has replaced it.

## The problem

A checkpoint is several files, some of many gigabytes and mostly unchanged. A chain has at most 60 layers, a VM wants
its first block before the rest, and the catalog knows one checksum for a whole object, which says nothing of a range.
[docs/reference/layer-format.md](../docs/reference/layer-format.md) is the result. The first three choices were made by counting; their
alternatives were not built.

## One layer for a checkpoint

A layer for each file would fill a chain in 20 checkpoints of memory, disk and state, and make three rows and three
objects for each. One layer lasts 60. The price: a file's old blocks stay for as long as its neighbours' do.

## Finding the index, and trusting it

| | Round trips to the first block | What vouches for a range |
|---|--:|---|
| Read a footer, then the index | 3 | Nothing but the object itself |
| Guess the index's length | 2 or 3 | The same |
| New catalog fields for its length and sum | 2 | The catalog; but every row, reply and engine learns of one format |
| **Length and sum in the layer's kind** | **2** | **The catalog, unchanged** |

An object that vouches for itself passes even if the store returns another layer's bytes. The kind costs 34 bytes in the
rows of such layers and in their copies, and nothing in other rows. It is why `snapshot get` shows an ugly kind.

## Finding what changed

Comparing with the parent's bytes would fetch the whole parent for each push. A sum for each 256 KiB chunk would store 64
blocks for one changed page. So each 4 KiB block has a 16-byte sum, outside the index, where only a push reads it. A
chunk's checksum is the sum of those sums, so one pass of SHA-256 serves both. A change in every MiB of a 6 GiB file is
pushed in 0.9 s as a layer of under 25 MiB (`make large-layer`).

## Rows come first, so a push reads twice

A layer's size and checksum are declared before its upload, so nothing can be streamed. Chunks that compress wait in a
scratch file. Those that do not are read from the source again, which saves 6 GiB of scratch space for 6 GiB of noise.
That has a trap: if the file changes between the two reads, the store accepts bytes that the index does not describe,
and the snapshot is published corrupt. Modification times miss writes through `mmap`, so each such chunk also has a CRC in memory.

## What the profile showed

For 1 GiB on ext4 and 32 cores, at a load average of about 20 to 25, two runs each (the CPU is from the second):

| | Pack | Hash | Upload | Restore | CPU, push and restore |
|---|--:|--:|--:|--:|--:|
| Noise | 0.08–0.13 s | 0.06–0.07 s | 0.83–0.88 s | 0.64–0.73 s | 12.6 s |
| Noise, writers take turns | 0.07–0.13 s | 0.04–0.06 s | 0.73–1.32 s | 0.71–0.88 s | 5.7 s |
| Compresses to a half | 0.47–0.48 s | 0.03–0.04 s | 0.69–0.71 s | 0.72–0.79 s | 17.7 s |
| The same, writers take turns | 0.48–0.49 s | 0.03 s | 0.52–0.53 s | 0.77–0.89 s | 10.2 s |

**A wrong guess:** that hashing and zstd would be the cost. About half of the CPU went on writers waiting in the kernel for
one file's lock. A mutex in front of the file halved the CPU, and made a restore perhaps a tenth slower. The one scratch
file was then the floor of packing (0.43 of 0.48 s), and a push of compressible data had 64% of a plain copy's speed.

So each busy worker now has a scratch file of its own, and they are closed side by side, since freeing a gigabyte of pages
took a tenth of a second. The layer's bytes are the same. For 2 GiB that compresses to a half, with the file and the store in
memory, at a load average of 28, alternately:

| Seconds | Pack | Hash | Upload | Close | The whole push |
|---|--:|--:|--:|--:|--:|
| One file (`6fad8e2`) | 0.80–0.89 | 0.07–0.08 | 0.78–0.89 | 0.10–0.14 | 1.90, 2.08, 1.86 |
| One for each worker (as in `44a3da4`) | 0.45–0.56 | 0.06–0.09 | 0.83–0.93 | 0.03–0.04 | 1.59, 1.48, 1.61 |

At a load of over 40, three earlier pairs took 6.8, 1.7 and 2.4 s against 2.1, 1.5 and 4.0. On a quiet machine the push has
[112% of a plain copy](runs/files.md). It needs 14 CPU-seconds, half of them in zstd and a fifth in SHA-256, so it
will miss on a few cores. A faster compressor would change the format and store more, and was not tried. Noise hardly uses
scratch files and gains nothing: it is packed and hashed, and then uploaded whole
([later work on that](push-speed.md)).

zstd's fastest level stores data without repeats as it is, even hex digits. A test that counted on those shrinking showed it.

## Tests that could not fail

Of seven bugs planted by hand, random histories missed three: comparing with the sum of a block that had been cut short,
squashing over such a cut, and a restore cancelled before its first read (it would have renamed empty files). The code
was right, and each now has a test of its own.
