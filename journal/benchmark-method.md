# How the benchmark measures

Later versions are timed against the first with the same command, so the method had to be right before there was anything to tune. [docs/evidence/workload.md](../lab/bench/README.md) says what it does. This says why, and what was seen on the way. All runs here were on a 32-core machine that others were loading heavily, so they show that the tool works and are not results.

## Knowing every right answer

A worker must check a pin of any of 67 million snapshots, and tell a refusal that it earned from one that it did not.

- *Keep the rows.* 200 million checksums are 6 GB in each worker.
- *Ask the catalog.* That checks it against itself.
- **Compute them.** Filler is a function of the seed: a tree takes one of 4,096 shapes, and a layer's size and checksum are hashes of its number. Only the IDs of the real layers and each batch's first serial are stored.

The obvious loader writes each tree in one piece, and then any layout ordered by serial reads a chain from one block. Real chains grow over hours among others, so a batch interleaves a hundred trees. A chain still lies within 9,600 serials, which is kinder than life to such a layout.

The fork chance was tuned by test: carrying on 66% of the time gave a mean depth of 21.2, and 62.5% is within 0.5 of 20. Template depths are fixed by rank, because the top template takes 18% of the template pins and a random depth would move the result from seed to seed.

Workers share no state. Each owns every n-th snapshot of a fixed order and deletes from the front of its share, so "is it deleted?" is one comparison. The same order lets a later run find where the last one stopped, with a binary search and no file.

## Short steps and slow deletes

A new snapshot lives 5 to 60 s, so a 30 s step that starts cold sees a fraction of the deletes and flatters the collector. These were weighed, not measured:

- *Warm up for a minute at every rate.* Three steps would fit in five minutes.
- *Shrink the lifetimes.* That is another workload, whose victims are all still in the memtable.
- **One continuous run, with deletes brought forward when they lag.** The load is the steady one, and every age stays within 5 to 60 s.

The price is younger victims. Against a fake node, 15 s at 2,000/s after a 10 s warm-up gave 494 deletes a second for 500 publishes, at a mean age of 8.9 s. After the full minute of warm-up, on a real cluster at 1,000/s, it was 247 for 250, at 32.4 s.

"Served" counts answers in the second that they arrive. Counted by when they were due, a store that falls behind would pass until its queue reached the 5 s timeout, since no limit covers publish latency. The backlog is compared only at times under load, since any collector catches up once the load stops.

## What the generator costs

The hope was 100,000 references a second on a modest share of the machine. **It is far from that**, and the cost is not in the generator. A reference is about 3.3 HTTP requests: 2.5 to the catalog, and the rest to the store.

| Against a fake node | Workers' CPU for a reference |
|---|--:|
| SDK on h2c, 16,000/s served | 910 µs |
| SDK on HTTP/1.1, 8,000/s | 660 µs |

In the profile of the second, making random layers took 2% and the arrival loop 0.5%; checking chains, picking and recording were each under the profiler's cut of 0.5%. The rest is `net/http`, Connect, system calls and the scheduler. At 1,000/s on a real cluster it was 2.5 ms, with little to share each wake-up. Only batching in the SDK will change this, and the benchmark will then show it.

Fewer threads might have meant less spinning. At 4,000/s, with 28 of 32 cores busy:

| Workers × threads | Cores | Late at p99 |
|---|--:|--:|
| **4 × 8** | 2.9, 3.3 | 20, 14 ms |
| 8 × 2 | 3.2, 3.5 | 168, 38 ms |
| 4 × 2 | 2.7 | 317 ms |
| 8 × 1 | 2.6 | 87 ms |

A tenth of the CPU is not worth a late generator.

## Mistakes

- The first bound on overload counted arrivals in flight. But the SDK goes on settling a request after its caller has timed out, so a long overload would have grown without limit. The bound is now on goroutines. This was found by reading.
- A step that was cut short was judged without the second that had spoiled it, and showed a p99 of 48.9 ms beside "not held".
- The first fake store could not say that its bucket existed, so no 404 was believed, and 746 of 746 objects were "never reclaimed". That is the right way to fail. The opposite mistake, looking in the wrong bucket and seeing instant reclamation, is why a watched object must first be seen present.
- The first real search, on 20 million layers in memory-backed files, stopped at its planned time with 809/s held and 962/s not: 19% apart. Short steps had passed 2,828/s, and the neighbours' load then failed five long ones. A search now uses its overtime to close in. That run also shows that on a shared machine the capacity mostly measures the neighbours.
- Loading 128 trees at once, up to 512 uploads, timed out on a saturated disk. It is now 48.
