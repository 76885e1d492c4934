# Lazy restore

The package `lazy`, of which this tells, has become [the host's cache](host-cache.md).

## The problem

A VM must resume now, and its disk is in up to 60 objects, each a round trip away. A block that only the root has is a hole in the 59 layers above it, so a reader that walks down the chain asks 60 times in a row. We built that reader for comparison: with 20 ms added to each request it takes 1.4 s to the first block.

## All the indexes at once

The catalog has each index's length and checksum, in the layer's `kind`. So `layer.Open` asks for all of them together, and from then on finding a block needs no I/O. The first block takes 62 to 69 ms at depth 60, and 52 ms at depth 1 ([the results](runs/results/first-block.md)).

Not tried: a merged index in each layer. It would turn 60 requests into one, but the same two round trips would remain, and each small checkpoint would store the index of the whole disk. It is the thing to try if S3's slowest-of-60 turns out to hurt.

Tests may not assert speeds, so they count. On `testing/synctest`'s clock a request takes one second and all else none, which makes the elapsed seconds exactly the longest run of requests in a row: 2. With the indexes fetched in turn, the test says 61. On a real cluster, a proxy answers nothing until all 60 have been asked for.

## Read-ahead

A chunk has up to 256 KiB of one layer's changed blocks, wherever they lie. So in a deep chain one read can need a chunk of every layer, and a window of bytes says little about what fetching it costs. Everything is therefore also bounded in chunks, and a read fetches 64 at a time: with 8, a read that touches all 60 layers took 9 round trips, not 2.

Eight streams are followed for each file. A stream's first read fetches nothing more; then the window is four times what it has read, up to 16 MiB. For two interleaved streams over 32 MiB, in reads of 128 KiB:

| Depth | Round trips without read-ahead | With it |
|---|--:|--:|
| 1 | 129 | 6 |
| 60 | 131 | 8 |

Those constants are the first that were tried, and the fake store has no limit on bandwidth. A scattered 4 KiB read still costs a whole chunk.

## Memory

The cache is bounded, and so is what is in flight, but the process is larger than their sum. `nbdcopy` reading 2 GiB through `attach`, on a busy machine, gave these peaks:

| Cache | Go's default GC | GC at 25% |
|---|--:|--:|
| 256 MiB | 858 MiB | 657, 550 MiB |
| 16 MiB | 390 MiB | 319 MiB |

We had guessed the cache plus about 100 MiB. We did not profile the rest. Each connection may have 32 MiB of replies in flight, and `nbdcopy` opens several. `attach` keeps the 25%; what that costs in speed was lost in the machine's noise.

## Waiting, and giving up

A guest bears a slow disk better than an I/O error, so a read waits for as long as the store is away. A request that stalls is made anew after 30 s. Wrong bytes, missing bytes and a lost hold are errors at once, and no error is cached.

Keys are never reused and each chunk is verified, so a fenced zombie gets the right bytes or none. But reading the SDK with a long-lived hold in mind found two ways in which its error misled. Both were confirmed by tests that fail without the fix:

- Once a fenced hold's token has left the token window, asking for new URLs gave `token_expired`. A granted token expires only after its hold has ended (I8), so that is now `ErrReleased`.
- A URL expires and is renewed, the host is fenced, and the new URL gets 404. That was reported as a lost object, with advice to run `fsck`. Now a node is always asked again after the first 404.

A zombie is not told until it needs bytes that are gone, or new URLs. Then `attach` exits with code 4.

## NBD

We looked at three Go libraries. `pojntfx/go-nbd` and `Merovius/nbd` were not available from our module proxy, and `go-volumes/nbd` had no release. The read-only part of the protocol is small, so `internal/agent/nbd` is our own. QEMU tests it in CI; `nbdinfo` and `nbdcopy` were run against it by hand. The kernel's driver was not.

It has no structured replies, so clients cannot ask where the zeros are. It takes no writes: a qcow2 overlay does that job.

## The demo

QEMU's migration stream has the memory in it, at offsets that need not stay put from one checkpoint to the next. So the guest's memory is a shared file, and `x-ignore-shared` keeps it out of the stream. That gives Firecracker's three files. The first checkpoint stores 58 MiB, and each later one 59 to 71 KiB. The raw disk is pushed while the guest is paused, so no `blockdev-snapshot-sync` is needed.

The check is one function. A fork's console is appended to the source's, as it was at the checkpoint. The whole must count up by one, with one secret, and the checksum that the guest reads from its disk must be what those records imply. The demo failed, as it should, when `attach` flipped one bit, and when it released its hold early.

The demo waits only for conditions. Held to two cores of a busy machine, it passed 10 runs of 10, in 25 to 32 s. With six spinning processes on those cores too, it passed 4 of 4, in 79 to 97 s.
