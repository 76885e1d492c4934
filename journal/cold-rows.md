# The arbiter never waits for the disk

## The problem

Six 8-core machines had 200 million rows, and page cache for half of them. At 24,000 references a second, two runs in three that began
soon after a restart collapsed. A few shards refused calls as overloaded until the load ended, with the machines' processors half idle.
Moving such a shard to another node did not help, because the new leader had even less cached.

Timers in the arbiter's goroutine showed where its time went. In 20 s, the three or four arbiters of the worst node waited 25 s for layer rows and 22 s for
snapshot rows, about 5 ms for each. Pins already read their snapshot before their turn. But many other reads did not: a publish
looks at its head's ancestors, a new layer copies the entries above it, and a release in a new epoch looks at its snapshot. And behind
a queue of 4,096 grants, a row that was read early had often left the cache again. So a long queue made each decision slower, which made the queue longer.

## Options

| Option | |
|---|---|
| Read more rows before the turn, call by call | It is what we had. Each new rule would have to remember it, and it does nothing about rows that leave the cache. |
| A larger cache | It only moves the cliff, and each entry is work for the garbage collector. Not built. |
| Rehearse every decision on the committed rows first | It doubles the cost of deciding, and rules change the arbiter's memo as they go. Not built. |
| **Undo a grant that misses the cache, let its caller read the row, and try again** | Built: `internal/arbiter/cold.go`. |

A decision that cannot read a row was already undone, and the simulation already tested that. So the arbiter now treats a row that is not cached as such a failure. The
caller reads the row beside all other callers, and its grant goes back in at the front of the queue, where the row has no time to be pushed out. The simulation
does the same with a cache of 16 rows, so nearly every grant there is undone and repeated.

The collector's decisions read a hundred rows each, and would be sent back once for every row. They read their rows early instead.

The full mark and the comparison with the bucket kept the disk busy meanwhile, at a fixed pace. They now rest eight times as long as their last page took to read, and at least the old 8 ms. So on a quiet machine
they are as quick as before, and on a busy one they give way. No promise depends on their pace.

## What it gave

The same machines and rows, each time just after a restart of all nodes, on the old Raft library. The two changes were made together, and not told apart.

| 24,000 a second, for 20 s after 30 s | Pin p99 | Misses | The worst node's arbiters waited for layers and snapshots |
|---|--:|--:|--:|
| Before | 55 ms | 0 | not timed |
| Before, with a 5 GiB heap and so less page cache | over 5 s | 38,000 | not timed |
| Before | over 5 s | 70,000 | 47 s |
| After | 117 ms | 0 | 1.0 s |

That is one run after the change. It shows that the waits are gone, and not that the rate is held.
[The benchmarks](runs/catalog.md) have the later runs.

## Also found

To scan a table in a decision, the arbiter went through all of its uncommitted writes. Go's maps never shrink, so after one bulk load that took a sixth of
the arbiters' time for good. The writes are now kept by table, and the maps are made anew after a large group.

## A bound on readers, which failed

Offered far more than they can serve, the nodes still serve less than their capacity. I guessed at the reason: Go runs goroutines in turn, so each step of a commit
waits behind thousands of callers that are ready to read. So I let only 32 callers of a node read at once, and the others sleep (6952e1f).

It was worse. After all nodes had been killed at 16,000 references a second, a tenth of the pins waited 0.1 to 0.9 s for their first turn, while a
quarter of the processors' time was idle. A turn is handed from one goroutine to the next through the same scheduler, so a delay there became a limit on reads. Pins also kept their place in the queue after their callers had given up.
In one run, a rolling restart at that rate ended in an overload that lasted until the load stopped. I did not repeat that without the bound, so it may have other causes too. The bound is gone.

Twice as many threads as processors was tried once, at 48,000 a second just after a restart, and collapsed. That rate is beyond a warm cluster too, so the run says little.

## Again, with the rows in memory

That mechanism went when the rows moved to memory. But tombstones and old tokens may move on to Pebble, and three places read them ahead, into its cache.
That is the first option above, with the same faults. A late publish, the release of a long hold or a pin of a deleted snapshot still stopped the shard for a read from the disk.

Now the arbiter has a reader that cannot reach the disk (`engine.HotReader`), and reading ahead is gone. It differs from the first design in three ways.

- **A miss does not stop the decision.** The row counts as absent, the decision goes on, and it is undone at its end. So one run finds many rows.
  A scan of 1,024 rows that each lead to another takes three fetches, where stopping at each miss would take over a thousand. The collector needs no code of its own.
- **The fetched rows travel with the request,** so no cache can lose them. They hold until the next move, because only a move changes cold rows. Hot rows are always read afresh, and hide them.
- **Only 512 grants of a shard may wait for the disk,** and 16 read at once. More are refused as overloaded. Unlike the bound that failed, this one is met only by calls that need the disk.

A fetch ignores where its scan ended. Tokens are scanned up to the horizon, which moves four times a second, so on a slow disk that scan would miss for ever.

The parts of a batched call before and after its decision read through the same reader. If they miss, they are repeated in a goroutine.
The tests hold a disk still, and count fetches. Nothing was timed.
