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
- **A chain is read by following parents**, one point read a layer. That is the simplest thing, and
  is what the baseline does.
