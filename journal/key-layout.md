# The key layout

`internal/catalog/keys.go` draws the schema. This is why it looks so.

## The problem

The engine is an LSM tree. Its costs are point reads (72% of the leader's CPU in the trial that chose
the engine), rewriting cold data because hot keys are mixed in with it, and tombstones in the way of scans.

## First decisions

- **IDs are serials, not random.** New layers, snapshots, queue entries and tokens all land at the
  end of their tables, where compaction is cheap, and neighbours share their key's first bytes. A row
  names its parent by distance, in a few bytes. A two-byte check in the ID's text makes up for
  what randomness gave: a typo is refused, and does not name the neighbour.
- **Serials start above the clock** in each epoch. The counter alone is enough until an operator
  accepts the loss of commits; after that, reusing a serial would reuse an object's key.
- **References are not stored beside their layer.** That would make the recheck one seek instead of
  two. But a hold lives for seconds and lands on a random layer, so every flush would overlap the whole
  layer table. Holds have their own small tables. Heads and children share a third, of bare keys.
- **An object's key is** `layers/REPOSITORY/SHARD/SPREAD/ID`. The shard comes before the hash so that
  each shard lists only its own. Under each of the 32 spreads keys sort by serial, so the reconciler
  merges 32 listings with the layer table in bounded memory, with no lookup for each object.
- **The baseline reads a chain by following parents**, one point read a layer, inside the order.

## Reading a chain in a few rows

| Option | Why not |
|---|---|
| The whole chain in each snapshot's row | 900 B a snapshot, or 300 B a layer. |
| Keys that put a lineage side by side | New layers land all over the table, and the gain depends on the family's shape: each fork is another seek. |
| **Copies of the nearest ancestors, as in a Fenwick tree** | |

The first two were ruled out on paper. In the third, the row at a depth copies back to the last multiple
of a power of the radix. Keys stay in order of creation, and the cost depends on depth alone.
`BenchmarkChain` has 3 million layers in 10,000 interleaved lineages, a 32 MB cache and a mean depth of
18; change `radix` in `chain.go` to repeat it. One run each, side by side on a busy machine:

| Radix | Reads a chain | Time a chain | Bytes a layer (with its child key) |
|---|--:|--:|--:|
| 64, which is following parents | 18.2 | 422 µs | 61 |
| 8 | 5.3 | 97 µs | 95 |
| **4** | **3.6** | **80 µs** | **119** |
| 2 | 2.5 | 63 µs | 157 |

Radix 4 gets most of the gain for two thirds of the bytes that radix 2 adds. It still doubles the layer
table, and what a full mark reads. A sibling at depth 16, 32 or 48 copies 15 entries, so a template at
depth 15 with a million children costs 700 B for each. `fsck` checks the copies against the parents.
