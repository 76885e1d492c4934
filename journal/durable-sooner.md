# Making a checkpoint durable sooner

## The problem

A checkpoint builds its layer, hashes it, adds its row, uploads it and has it sealed, one step after another. With the store 20 ms away, 100 MB/s a stream and four cores,
10 MiB took 48 ms to build and 81 ms to upload, and 1 GiB took 3.1 s and 1.3 s. One stalled request cost a checkpoint 62 s, and a restore 122 s.

## What each step gained

These are medians of checkpoints of a disk with the benchmark guest's data, which compresses to 55%. The agent, three nodes and the store shared **three** cores of a busy machine, so trust the ratios.

| 10 MiB, 15 runs, ms | Until the first PUT | Upload | Publish | Durable |
|---|--:|--:|--:|--:|
| 1eaaa134's agent | 79 | 80 | 55 | 214 |
| Smaller batches for a small layer, and one queue for all files | 61 | 79 | 52 | 192 |
| libzstd at level 3, which shortens the first column; and three parts, which shorten the second | 49 | 44 | 52 | **147** |

| 1 GiB, 3 runs, s | Until the first PUT | Upload | Durable | Agent's processor |
|---|--:|--:|--:|--:|
| 1eaaa134's agent | 4.4 | 2.2 | 6.9 | 13.8 |
| libzstd at level 1, and all parts at once | 2.9 | 1.1 | **4.2** | 8.5 |

- **libzstd** was already linked, for Pebble. A build without cgo keeps Go's encoder, and every build decodes in Go, because frames are not trusted.
  The binding cannot ask for a frame's checksum, so we append it. Level 3 stores about 3% less than level 1, and is used up to 256 MiB.
- **SHA-256 stays.** It is 15% of the profile, and another hash could not be compared with the sums of existing base images.
- **Parts** cost a PUT, HEADs, and a URL in every pin. So their number grows only with the square root of the size. A layer of 20 MB has five, where it had one.
- Seeding the cache took 1.1 s on one core, which is as long as the upload. It now uses four. That was not measured by itself.

## Why the upload still waits for the build

A row has its layer's size and checksum before any byte is sent (I4), so building and uploading cannot overlap. I designed two ways around that, and built neither.

| | What it would change |
|---|---|
| A row that grows by whole parts, each growth a compare-and-swap on the checksum of the parts so far | I4 would hold for each part. But a spec would no longer be fixed, and retries, receipts, quotas, a child's copies of its ancestors and a seal's verdict all rest on that. |
| A large checkpoint as several layers | The catalog stays as it is. Chains get deeper, and merges and recovery assume one layer for each checkpoint. |

On four cores, neither would gain much. For 10 MiB, the last part would still leave after the build, and would take as long as all three do now. A GiB takes 8.5 processor seconds, so even a perfect pipeline needs 2.1 s.
Without one, the cores are partly idle only while 18 parts go up side by side, which takes 0.36 s at 100 MB/s each. That bounds the gain, by computation.
**Reconsider this for hosts with many cores and a slow link,** where the two steps take equally long and a pipeline would halve the time.

Of those processor seconds, 34% are zstd, 15% SHA-256, and 23% the kernel's first touch of pages for scratch files and the cache, which is unusually slow on this virtual machine.

## Hedging

One package now decides for everybody when a request is late: after twice the usual time, and four deviations beyond it. The earlier four times would have added 180 ms to a checkpoint of 150.
An upload is late when it has been *silent* for that long, so a slow link causes few repeats. About an eighth of the transfers may be repeats at once.

| 10 MiB, with 1% of requests taking 300 ms; 400 runs | Median, ms | p99, ms | Ratio |
|---|--:|--:|--:|
| PUTs and HEADs hedged | 152 | 432 | 2.8 |
| The write of the shard's head too | 175 | 266 | **1.5** |

The second run met a busier machine, and its builds were 14 ms slower. I had expected the first row to be enough, as it was in a trial on 1eaaa134. But a publish now also waits for the log's head.
Repeating that conditional write is safe: both requests have the same bytes and condition, so at most one takes effect, and a failure was always ambiguous.

## Push, restore and squash

The large file is 512 MiB of Go's module cache, and its child changes 2,000 blocks and adds a copy of the file. The small one has 100 KiB. One run each, in seconds:

| | Small, before | After | Large, before | After |
|---|--:|--:|--:|--:|
| Push | 0.21 | 0.16 | 2.8 | 2.1 |
| Push of the child | 0.25 | 0.24 | 3.4 | 1.3 |
| Restore of one file | 0.14 | 0.14 | 1.2 | 1.1 |
| Squash | 0.49 | 0.44 | **7.2** | **3.2** |

The squash was the worst: it used 3 processor seconds in 7 s. It had a worker for each core, and each waited for the store in turn. It now has 32, which alone took it from 6.8 s to 3.2.
A restore still fetches a chunk once for each file that uses it.

## A long-running VM, step by step

Timers in the agent gave these for the scenario `long` of `make bench-vm`. The agent, the guest, three nodes and the store shared **three** cores at a load of 166, under `perf`. Each cell has the time and then the agent's processor time, in ms.

| | 10 MiB, median of three | 1 GiB, mean of two | That GiB on four cores of the agent's own, computed |
|---|--:|--:|--:|
| Capture | 64; 85 | 920; 1,510 | 600, since a file takes one write at a time |
| Build | 42; 106 | 2,910; 6,520 | 1,630 |
| Hash the parts | 3; 7 | 250; 630 | 160 |
| Upload, and seed the cache | 54; 12 | 1,240; 730 | 360 |
| Add the row, publish and record | 82; 16 | 160; 100 | 80 |
| **In all** | **259; 260** | **5,490; 9,510** | **2,830** |

| The GiB's processor time | |
|---|--:|
| libzstd at level 1 | 38% |
| The kernel, mostly copying pages and giving them to files | 27% |
| SHA-256 of blocks, chunks and parts | 18% |
| AES-GCM, CRCs and xxHash | 6% |
| Looking for blocks in the ancestors | 3% |

**The roofline is the processor's:** 9.5 s on four cores are 2.4 s at this machine's loaded speed, and the last part and the publish come after that. On three shared cores, no design reaches the must of 3 s.
A perfect overlap would gain at most the difference, about 0.35 s. Firecracker's guest writes noise, so its layer has 17 parts of 64 MiB, which take 0.69 s. There it would gain about 0.5 s.
The overlap is therefore still not built. Of the two designs above, one changes I4, and the other defeats the rule by which a checkpoint replaces the layer that it has rewritten.

| What else could shorten it | Computed gain | Why not |
|---|--:|---|
| 64 parts | 0.17 s; 0.34 with noise | A URL for each in every pin, and the last release's nodes refuse them. 17 streams already take 14 Gbit/s. |
| Hash the blocks during the capture, whose cores are partly idle | 0.2 s | Each later write would have to drop a sum, and a stale one loses a page. |
| SHA-256 of 16 blocks at once, with AVX-512 | 0.15 s | We would have to write it ourselves. |
| zstd's negative levels | Not computed | They store more, and storage is the largest bill. |

Two things were changed:

- **A new layer's table of sums is kept.** The checkpoint after one of 2 GiB spent 72 to 87 ms, and 85 to 120 ms of processor time, on loading what the host had just computed. That was the one checkpoint of 10 MiB above the musts, and it is the one that a move waits for. The table is now made during the upload. A test shows that the reading is gone; it was not timed again.
- **An ancestor's slots are prefetched** for a whole batch before they are searched. The search was 3 to 5% of the profile, and the gain was not measured.

With 1% of requests taking 300 ms, 200 checkpoints of a real guest that changed 1 MiB had a median of 177 ms and a p99 of 277, a ratio of 1.6.

## Whole files, again

The scenario `files` takes an archive of `/usr/lib`. The child changes one block in 64, and adds a copy of the file. One run on the same three cores, in seconds:

| | 100 KiB | 512 MiB |
|---|--:|--:|
| Push | 0.26 | 2.8 |
| Push of the child | 0.31 | 1.0 |
| Restore of both files | 0.19 | 2.2 |
| Squash | 0.48 | 2.6 |

A large push runs at the speed of a checkpoint, and the small cases wait for round trips. A volume's small requests were much further from a local file's, so [those were improved](disks-through-fuse.md#keeping-a-reader-awake).

## A turn of a real guest

A turn with git, Python and SQLite copies about 8 MiB, and stores 0.3 to 3. It was durable after 250 ms, of which the build spent up to 100 waiting for
[the store to show its ancestors' blocks](../layer/confirm.go), in up to twelve rounds.

| How to shorten that wait | Verdict |
|---|---|
| Store such blocks again, unconfirmed | In a trial it was hardly faster than the next row, and tripled the upload. |
| A worker for each batch, so that all wait at once | One round is left, and took 29 ms. Twenty workers take 80 MiB of the checkpoints' memory. |
| **Build and upload as if the copies were there, and seal only once the store has shown them** | Chosen. The reads end during the upload. If one fails, the layer is built again the old way, and the first is released. |

Timers in the agent gave these medians, in ms. All shared four cores of a busy machine. The first column is from other runs, with a larger guest, and the second from a busier minute than the third, so trust only large differences.

| Step | 0.3 | With the confirmation beside the upload | And the other changes |
|---|--:|--:|--:|
| Capture, and record the working set | 62 | 64 | 37 |
| Of that, the pause | 11 | 14 | 5 |
| Build | 120 | 24 | 12 |
| Hash, and add the row | 6 | 6 | 4 |
| Upload | 47 | 47 | 34 |
| Publish | 51 | 58 | 51 |
| Confirm the hold and the snapshot, and record them | 11 | 18 | 9 |

The other changes scan for the working set beside the capture, which took 9 ms. They also sync the volume after copying ahead, so that the VMM's flush finds no new file, and start the receipt's flush beside the upload. That flush took 4 ms.

`benchvm -generations 1 -rounds 5 turns` gave these on a quiet machine, in three alternating runs. Each figure is the median of the same five turns.

| ms | 0.3 | Now | Aim |
|---|--:|--:|--:|
| Until durable | 243, 250, 261 | **159, 175, 179** | 130 |
| Until captured, in the five turns between those | | **43, 56, 57** | 40 |

**Both miss their aims.** The upload and the publish are three round trips to the store, or 76 ms at the least, and the capture and the build take 50.

Later, the agent came to ask QEMU about its devices, and to sync, beside copying ahead. Three runs of `-rounds 2` at 68a4f1d4, on a quiet machine, gave 39 to 62 ms until captured, with a median of 44.
Until durable, the first turn after the GiB took 207 to 240, and the second 148 to 168. These are fewer turns than above, so the two do not compare closely. Both aims are still missed.

| What could shorten it | Gain, ms | Why not yet |
|---|--:|---|
| The node asks about the layer while it writes its log | 25 | It is the catalog's rule that a seal comes first. |
| Parts of 1 MiB or less | Up to 15, above 1 MiB | Two to four times the PUTs and HEADs, and a URL for each in every pin |

Nothing was changed for a GiB. It needs an upload that begins before the row has all its checksums, and less than the present 13.6 processor seconds.

### A sandbox's turn

A sandbox's publish takes one trip to the store, where a plain snapshot's takes two. These are from timers in the agent, on a quiet machine with four cores for the host. Each column is one run, and has the medians of four or six turns in ms.

| | A plain snapshot, 8 MiB copied and 0.4 stored | A sandbox, 17 MiB copied and 2.4 stored |
|---|--:|--:|
| Capture | 42 | 47 |
| Build | 16 | 36 |
| Hash, and add the row | 4 | 7 |
| Upload, and confirm the ancestors' blocks | 30 | 48 |
| Publish | 51 | 29 |
| Confirm the hold and the snapshot, and record them | 9 | 10 |
| **Until durable** (aim 130) | **157** (134 to 279) | **183** (147 to 246) |
| **Until captured,** in the turns between those (aim 40) | **39** (37 to 47) | **49** (37 to 73) |

The second run's turns were heavier. With the same turns, plain snapshots took 195 ms. A GiB was durable after **2.97 s** (aim 2.9), in one checkpoint, with 8.7 s of the agent's processor time. Nothing was changed for any of these.

In a profile of turns, confirming the ancestors' blocks took one and a half times the processor time of packing the layer. A chunk whose block this process has compared before need only be fetched and checked, and not decompressed.
I did not build that. A merge copies chunks without comparing their blocks, and a cut block's sum is not the listed one, so it needs more care than its unknown gain seemed worth.

## Small checkpoints behind large ones

Three checkpoints of a GiB took all the memory that checkpoints share, and a small one then queued behind every large one that had asked before it. Those above 64 MiB now
first queue for three quarters of that memory. So two of a GiB run at once by default, where three did. A test shows the order, and the gain was not timed.

## A suspension during an outage

A suspension kept its VM paused for as long as its caller waited, which for an SDK is ten minutes. A deadline would not do, since a large upload may take any time. Nor would a look before the pause, which costs
each suspension its round trips, and misses an outage that begins later. So one that has lasted 2 s seals an empty layer, and gives up if that takes 5 s. The limit doubles after each failure, for slow stores.
Python and TypeScript repeat a call that is `unavailable`, so a repeat makes that trial before it pauses the VM again.
