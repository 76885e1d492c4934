# The layer format, version 2

## The problem

Much of a guest's page cache is also on its disk, and version 1 stored it twice. A fault on one page decoded 256 KiB. Layers are to be
encrypted. Each of these changes the format, so it changed once. [docs/reference/layer-format.md](../docs/reference/layer-format.md) is the result.

## One sequence of blocks

A layer now has one sequence of distinct blocks, into which all its files point. A Debian guest of 1 GiB, after some work with Python and git,
took 174 MiB for its memory and 117 for its disk as separate layers, and 209 MiB as one: 28% less. Blocks are not shared between layers,
except with the parent's at the same place. That would let a hidden block stay alive, and a merge would have to know.

## The size of a chunk

`go test ./layer -run MeasureChunkSizes -guest DIR -v` on that guest. Times are processor time, the least of five, at a load average of about 40.
The "faults" are the chunks under the 1,617 pages that one command wrote. Pages that it only read are missing from them.

| Chunk, KiB | Layer, MiB | Index, KiB | Build, s | Decode all memory, s | One chunk, µs | Faults | Their MiB | Decoding them, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 16 | 218.2 | 619 | 4.49 | 0.55 | 22 | 670 | 3.7 | 16 |
| 32 | 212.9 | 349 | 4.12 | 0.46 | 37 | 459 | 4.6 | 17 |
| **64** | 208.9 | 208 | 4.49 | 0.43 | 69 | 314 | 5.7 | 20 |
| 64, encrypted | 209.1 | 208 | 4.21 | 0.47 | 75 | 314 | 5.7 | 20 |
| 128 | 206.0 | 136 | 3.81 | 0.39 | 124 | 226 | 7.7 | 25 |
| 256 | 202.7 | 100 | 3.67 | 0.36 | 228 | 157 | 10.5 | 42 |

64 KiB halves the work of faults, for 3% more bytes and 20% more work in decoding everything. Smaller chunks save little more.
Encryption adds 8% to decoding, and less than the noise to building.

We had expected small chunks to be better for cold faults too. They are worse: twice as many faults each wait 20 ms, beside which the bytes do not
matter. But what is fetched need not be what is decoded. If a miss fetches the aligned window around its chunk:

| Window, KiB | none | 64 | 128 | **256** | 512 |
|---|--:|--:|--:|--:|--:|
| Requests | 314 | 157 | 103 | 72 | 50 |
| MiB | 5.7 | 10.9 | 13.6 | 18.2 | 25.0 |

## What is hashed

Version 1 hashed a chunk's decoded blocks. Version 2 hashes its compressed bytes, which are about half as many, before the decoder sees
them, and leaves checking the compressor to zstd's own checksum. The hash is taken before encryption, so a merge can copy a chunk under a
new key. A chunk that did not shrink keeps the old rule, which saves its writer a pass. The price is that a read no longer proves the block
sums true, which matters only under a hostile ancestor.

Version 1 read a chunk that did not shrink from its file again during the upload, behind a CRC. With encryption that would put two
plaintexts under one nonce if a guest forged the CRC, so encrypted chunks always go to scratch space.

## What it cost push and restore

Five alternating rounds on a local cluster, at a load average of 76 to 96 on 32 cores. Seconds, as the median and range of the wall time, and the median processor time.

| Data | Push, version 1 | Push, version 2 | Restore, version 1 | Restore, version 2 |
|---|---|---|---|---|
| The guest | 1.06 (0.96 to 1.13), 6.75 | 1.03 (1.01 to 1.13), 5.42 | 0.86 (0.81 to 0.96), 2.25 | 0.71 (0.69 to 0.86), 2.15 |
| 512 MiB of noise | 0.65 (0.38 to 1.36), 1.21 | 0.74 (0.45 to 0.75), 1.39 | 0.57 (0.52 to 0.77), 0.98 | 0.62 (0.37 to 0.78), 1.04 |
| 512 MiB that repeats each 128 bytes once | 0.68 (0.56 to 0.79), 3.08 | 0.96 (0.72 to 1.04), 3.93 | 0.50 (0.43 to 0.62), 1.02 | 0.46 (0.43 to 0.58), 0.90 |

The real guest is no slower. Pushing data with no duplicates is: it takes 15 to 30% more processor time, and took 10 to 40% longer in
each of four such comparisons, at load averages from 24 up. It pays for the table of sums, for more and smaller frames, and for
hashing them. No quiet machine was measured.

The first version was slower in four ways. A disk whose blocks lie in the order of memory takes many small writes, so two files are now restored at once.
Restore wrote each 64 KiB alone, under one lock, and took a third longer; it now joins neighbours.
The test for noise ran four times as often; it is now skipped after a chunk that shrank. And workers woke each other in turn to number
their blocks; now one numbers all that are ready, though the machine was too busy to show what that gained. Numbering remains serial, at about
0.1 s for each GiB, most of it cache misses in the table of sums.
