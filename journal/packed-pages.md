# Rows in packed pages, and not in typed records

Reading and writing rows was 37% of a reference's cost at 1eaaa134, about 340 µs. [The plan](ten-times.md) was to replace the rows of twelve tables by typed records,
with lists for the references. What was built keeps every row encoded, in sorted pages. [The tables' page](../docs/internals/tables.md) describes it.

All times here are from a virtual machine whose 32 cores were overloaded by other work. One miss of the CPU's caches took 370 to 730 ns on it, and runs differed by about 8%.
Versions that are compared ran at the same time, or in turn within one process. So use the ratios, and not the times.

## Why not records

The plan rested on one experiment: with all rows in a B-tree and no Pebble, only 10% was saved. But that tree had a string and a slice for each row, behind two caches and a map of uncommitted writes.
So it showed that pointers and allocations are dear, and not that keys and values are.

The records were designed, and never built, so this comparison is by estimate.

| | Typed records | Packed pages |
|---|---|---|
| Applying a row, on three replicas | Decode it, and relink lists | Copy it |
| Checkpoints, bases and digests | Encode each row again, byte for byte | Copy it |
| A step up a cold chain | One or two misses | Three or four |
| A hot read in a decision | A copy | A search, and decoding |
| A row that fits no record, or whose parent has gone | A second store | Nothing special |
| A reference | A place in a list | A row, as I5 says |
| The other fifty tables | Stay in Pebble | Are in memory too |

The pages lose on cold chains, and on decoding. They were chosen because they cannot change a row, and because no rule had to move.

## What each change gained

`go test ./internal/arbiter -run XX -bench Catalog` runs the real rules on one replica. A reference there includes its release, its token's expiry, and the collection of what it published.
It has 300,000 layers, and no snapshot is more popular than another.

| Change | Measure | Before | After |
|---|---|--:|--:|
| The overlay in pages, instead of maps. It took a reference from 103 allocations to 69, but gained no time while the cache stayed. | A reference | 44.3 µs | 44.1 µs |
| No cache of rows in the arbiter, which leaves 25 allocations | A reference | 44.1 µs | 30.1 µs |
| A search reads seven slots at once, so that their misses overlap | A reference, in another run | 34.9 µs | 31.6 µs |
| A bit for each key that a group has written; batches that start large enough | A reference | 31.6 µs | 29.9 µs |
| The same search in the indexes | A cold read, in 20 million rows | 2.11 µs | 1.83 µs |
| Asking for a page's slots together with its header | The same | 1.83 µs | 1.78 µs |
| Asking for a node's page numbers together with its keys | The same, in another run | 1.97 µs | 1.79 µs |
| Appending with no search | Adding a row at a table's end | 145 ns | 93 ns |
| Copying a page's values at once, and its keys with no calls | The full mark, for a layer | 138 ns | 98 ns |
| Repacking small tables and queues less often | Applying a reference | 5.85 µs | 5.61 µs |
| The same, in the cluster below | Merging pages, as a share of applying | 27% | 11% |
| Storing the kinds of files without their base64 | Bytes for a layer; encrypted | 155; 203 | 139; 174 |

## Where that leaves the rows

This is from `tidemark-lab bench` and `budget.py`, at facf52f1, with three nodes at 3,000 references a second. They saturated the three cores that they shared with the store and the generator.
The first column is [the earlier budget](ten-times.md#the-budget), on the same kind of cores at 1,000 a second. It also differs by leaner rules, and by the engine's move to these tables.

| µs for a reference | eefcf109 | Now |
|---|--:|--:|
| Arbiters deciding, with cutting and proposing | 144 | 66 |
| Applying, three times | 94 | 43 |
| Reads outside decisions; ancestors' times; walking chains | 67; 69; 60 | 5; 9; 19 |
| Pebble's background | 53 | 0 |
| **All** | **487** | **142** |

**That is far from the roofline of 11 µs.** With a core to itself, on the same busy machine, the benchmark above took 23 µs to decide, cut and collect, 5.6 to apply on each replica, and 8 for a chain of 20.
That makes about 46 µs. The rest of the 142 is probably the cold caches of processes that share cores, and the cost of small commits.

The tables' own code was an eighth of the nodes' profile or a little more, and its largest item is the first touch of a page. Decoding and encoding were small, so typed log entries would gain little.
The next gain must come from touching fewer rows: a reference writes about 13, each on three replicas.

Loading took 144 ns a row, with 3.6 rows for a layer. That would be 53 core-seconds for 100 million layers, without reading the checkpoint.

## Memory

The first estimate was 90 bytes for a layer. It was made for the benchmark's filler, and left out a real layer's kind and a real snapshot's publisher.
Layers with files then took 139 bytes, or 174 if encrypted. These changes brought that to [122 and 157](../docs/internals/tables.md#memory). Their shares are counted, and only the sum was measured.

| Change | Bytes for a layer |
|---|--:|
| A publisher's ID as its fields, and not as text | 4.7 |
| A snapshot's times by how they differ from its creation | 4 |
| A kind's two counts as short numbers | 3 |
| A flag for the default namespace | 2.7 |
| No gain: the benchmark's publisher had been three bytes too long | 1 |

**So encrypted layers still miss the limit of 150,** except once their snapshots' tokens have moved to the disk, which leaves 145. Wrapping a key in 41 bytes in place of 73 would save 11 more, but needs another cipher.
Of their 157 bytes, 87 are the checksum, the kind and a third of a wrapped key. Only moving those to the disk would save much more, and cold pins would then wait for it.

## What failed or was left out

- **Huge pages** made cold reads 10 to 20% faster. But loading took 314 ns a row instead of 130, which is 7 ms for each huge page, all under the shard's lock. They were taken out again.
  To try them, call `Madvise` with `MADV_HUGEPAGE` in `mapMemory`.
- **Whole keys in the overlay's pages,** and no clearing of new pages, should have saved the rewriting of a page when its prefix shrinks. A reference took 28.9 µs against 29.4, which is noise.
  The patch is in `lab/alternatives/whole-keys`.
- **Asking for all of a node's keys at once** gained nothing beyond the seven.
- **Copying pages on write** would let readers take no lock. But a batch touches many pages, each for one row, and a view that lasts a minute could double the memory. Views save old rows instead.
- **Splitting a full page in halves** is cheaper than sharing with its neighbours. But a restart leaves all pages full, so one new row in each would double the memory. Only small tables are split so.
