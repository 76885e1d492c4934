# Searching for many rows together

## The problem

With [the rows in memory](packed-pages.md), a reference's decisions, chains and applying took about 46 µs in a benchmark, and about 120 in a cluster. Their largest item was the first touch of a page.

On this virtual machine, a load from a random place in 256 MiB takes 396 ns. But 16 that do not depend on each other take 19 ns each. So the guess was that searching for many keys in step would make rows several times cheaper.
**That was mostly wrong.** A search touches about ten lines of the cache, and searching and decoding take over 100 ns even with no miss.

The machine's cores differ by a quarter from moment to moment. Two processes that ran side by side once showed huge pages to be slower, so close calls were settled in turn within one process.

## What each change gained

"Cluster" is the command under [what is left](#what-is-left), in one run each. The others are `BenchmarkCatalog` in `internal/arbiter` with 1.5 or 2 million layers, and the writes of `BenchmarkRestart` with 4 million.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Reading 32 chains in step; 4 | A cold chain of 22, with its allocation | 10.7 µs | 7.5; 8.5 |
| The same for all pins and adds that are decided together. A publish uses its add's chain, and a template's chain is no longer displaced by others. | Walking chains, in the cluster | 21 to 32 µs | 11 to 13 |
| The overlay as a log with sorted lists, in place of pages | Arbiters deciding, in the cluster | 39 µs | 32 |
| The same, with prefetching for the collector's batches | A reference without applying, in two runs | 17.7 µs | 14.2 |
| Huge pages, which a goroutine gets ahead of the writer | Applying a reference; a cold chain | 5.3 µs; 10.7 | 4.8; 10.0 |
| A sweeper reads the queue only once its first entry may go | Reading that queue, in the cluster | 4.8 µs | 2.8 |
| Bounds keep a second head, for keys such as a namespace's | Breaking ties, in the cluster | 4.1 µs | 1.3 |
| Skimming short keys and reading a parent with no calls | The recount, for a layer, in turn; the mark | 77 and 82 ns; 69 and 64 | 69 and 71; 55 and 61 |
| Sealing the log in reused buffers | Not timed. It was 11% of the bytes that nodes allocated. | | |

## What failed

- **Prefetching a batch's rows before applying them** made applying slower, 6.4 µs against 5.3, because each key is then searched for twice. In the cluster, switched on and off three times a second, it took 1.58 s against 1.54.
  Most writes are at a table's end, or beside the one before. The patch is in `lab/alternatives/applying-together`.
- **Prefetching a publish's ancestors** left their times at 5 µs with a million layers, and at 7 with twelve. Its patch is there too.
- **Leaving out a page's preload** when searching in step changed nothing.
- **A cache of chains** was not built. Seven pins in ten go evenly to all snapshots.

## What is left

```sh
tidemark-lab bench --fleet --large-bucket=false --holders 400 --holds 8000 --rate 4200 --shards 2 \
    --working-set 5000 --duration 20s --warmup 8s --profiles p --out p/run.json && lab/bench/budget.py p
```

The nodes shared three cores with the store and the generator, on a busy machine. Each column is one run. The second is from before the failures above were taken out.
The third is from after, but its cores were slower, as signing shows, which no change touched between the two. **So these changes save about 25 µs, and runs differ by as much.**

| µs for a reference | Before, at 3,500 a second | After, at 4,200 | After, overloaded | Roofline |
|---|--:|--:|--:|--:|
| Applying, three times | 52 | 47 | 36 | 4 |
| Arbiters deciding | 41 | 32 | 38 | 2 |
| Signing URLs and proofs | 29 | 19 | 29 | 12 |
| Condemning and deleting, with the recount and the DELETEs | 27 | 23 | 28 | |
| Walking chains | 21 | 11 | 17 | 4 |
| Ancestors' times, and other reads | 11 | 10 | 15 | |
| Shipping the log | 10 | 12 | 13 | 4 |
| Marks, digests, expiry and checkpoints | 12 | 13 | 12 | |
| **From the decision inward** | **203** | **167** | **188** | **26** |
| Sockets, codecs, Raft, HEADs, receipts and Go's runtime | 296 | 258 | 239 | 34 |

**The limit of 180 µs for all of that is missed, and this half alone nearly fills it.** No function of this half has more than about 3% of the nodes' time.
The same code takes a third as long with a core to itself: 14 µs to decide and collect, and 5 to apply. In a cluster, each commit begins on a core whose caches other work has filled.
So more would need fewer rows for a reference, or cores that do nothing but a shard's work. Neither was built.

The recount is paid by time. It took 0.03 cores with a million layers and about 0.17 with twelve million, and would take about 0.7 with 200 million.
One mark and one recount of 200 million layers would together take 25 core-seconds, by extrapolation from 300,000 and from 2 million.
