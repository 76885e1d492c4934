# Pushing noise

## The problem

A push should have 80% of the speed of a plain S3 copy. Data that does not compress had 75%, and had never been profiled.

## Where the time went

For 2 GiB on a quiet machine with 32 EPYC cores, in milliseconds, least to most of six pushes:

| | Start and exit | Pack | Hash the parts | Send the parts | The store joins them |
|---|--:|--:|--:|--:|--:|
| `10614aa` | 47–63 | 196–213 | 91–136 | 282–343 | 780–868 |
| `7dc3584` | 39–54 | 119–149 | 87–134 | 292–411 | 780–939 |

The plain copy pays for the last two columns too, and takes about 1,150 ms. So the first three may take 290 in all. None of
them can overlap the upload, because a layer's size and checksums are declared first.

SHA-256 was 40% of the command's CPU. It runs twice: over blocks, for ranges and for the next push, and over parts, for the
store. All cores together hash about 33 GB/s, so that is 130 ms whatever else is done. The rest was avoidable.

## What was done

**zstd is not tried on noise.** That was 15% of the CPU, mostly in copies and in page faults for its tables. A chunk is now
taken for noise if a sample of its bytes is evenly spread *and* a quick search finds no repeats. Growth of what is stored, by guess:

| Guess | µs for a chunk of noise (zstd: 40) | Repeats of noise | Noise with equal pages | `/usr` | Zip files |
|---|--:|--:|--:|--:|--:|
| The sample alone | 3 | 98% | 5.5% | 0.11% | 0.17% |
| The search alone, once a chunk | 2 | 0 | 3.9% | 0.17% | 0.12% |
| **Both, searching afresh every 64 KiB** | **8** | **0** | **0.7%** | **0.004%** | **0.03%** |
| Both, afresh every 16 KiB | 20 | 0 | 2.0% | 0 | 0.05% |

The search alone also costs 350 µs for a chunk of `/usr`; the sample turns most of those away first.

**Packing makes almost no garbage.** With `GOGC=off` it was 25 ms faster, though it made only 40 MB: a small heap is collected
often, and each collection stops 32 busy cores. Workers now keep their buffers, and read straight into the chunk. That also
replaced the code that lent out scratch files. The SDK's read buffers come from a pool. `GOGC=off` now gains 10 ms at most.

## What failed

- **A wrong guess:** that the copies and zstd would be enough. With only those mended (`a787a32`, and the next point), three runs had
  81, 74 and 80%, against 72, 80 and 80%. CPU time had fallen by a fifth, but the cores were waiting.
- **Not seeking holes in a file whose blocks are all allocated** (`a787a32`, taken out in `1f6303b`). On tmpfs the seek walks every
  page, 15 ms a GiB. But a preallocated disk image has all its blocks and is mostly holes, and would have been read whole.
- **32 parts at once,** on a busy machine: 246 to 286 ms against 278 to 288. Over loopback, sending is bound by the CPU.

## Weighed, and not built

- **Hashing parts while packing.** A part's place depends on how all before it compressed. Guessing that nothing does saves about 30 ms,
  but only for a file without one compressible chunk or block of zeros, which no VM has.
- **`sendfile`.** About as much, and nothing behind TLS.
- **Sixteen SHA-256s at once with AVX-512.** Perhaps 45 ms, for assembly of our own in the code that vouches for every byte.
- **Declaring each part's checksum only as it is sent.** Packing would hide behind the upload, and this is the one way to a wide margin.
  But the row would no longer bind the upload to its bytes (I4).

## What is left

[Noise has about 82%](runs/files.md), and single rounds still fall under 80, since the store's join varies by more
than the margin. The share depends on the store: a push costs about 0.12 s a GiB more than a copy, on 32 idle cores, so it has
80% only while the copy makes less than about 2 GiB/s. A store that joined parts for free would make it miss over loopback.
