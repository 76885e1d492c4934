# Rules that cost microseconds

With [the rows in memory](packed-pages.md), a read takes a fraction of a microsecond. But each one also allocated its key, its value, its codec and its row,
because all four passed through interfaces.

## The interface that was dropped

[The plan](ten-times.md) had an interface `Tables`, with typed reads and writes, and three implementations. It was written, with the one over keys, and the rules were moved to it.
It never ran, because the packed pages made it needless. Its code is in `lab/alternatives/typed-tables`.

Writing it showed two costs that the plan had missed. An overlay that hands back typed rows must first make each one what decoding would give, such as an empty name for the default namespace.
And rules change rows through pointers, which would have reached into that overlay and survived a rollback. Encoded rows have neither problem.

## What was built

`View` and `Tx` kept the typed methods, as plain functions. They copy keys and values into buffers of their own, so the caller's stay on its stack.
A reference is a value, `schema.Reference`, and only `schema` builds its key.

| Change | Before | After |
|---|---|---|
| Typed reads and writes of layers, snapshots, holds, tokens and references | Not measured alone | 25 allocations for a reference, once the arbiter's cache had gone |
| The same for balances and queues | 25 allocations; 26.4 and 27.0 µs | 11; 21.3 and 24.9 µs |

The times are from `go test ./internal/arbiter -run XX -bench Catalog/Reference -layers 100000`, in turn, on an overloaded machine.
They include a reference's release, its token's expiry, the collection of what it published, and applying all that once.

## No copies of ancestors

Every fourth layer kept [copies of its ancestors](key-layout.md), so that a chain took about five reads from the disk. In memory they would take about 57 bytes for each layer, on every replica.
A chain is now read by following parents, under one lock, decoding only what it needs. A random chain of 22 layers took 6 to 9 µs in a catalog of a million.

The copies were not measured on the new pages. With a quarter of the reads, they would probably save half of that for a cold chain. Links keep theirs, and the migration removes the others.

## What is left

A reference takes about 20 µs here, where the prototype's arrays took 2.2. No part is large any more. These shares are from before the last change.

| | Share, without applying |
|---|--:|
| Reading single rows, mostly the first touch of a page | 20% |
| Writing to the overlay | 15% |
| Balances | 14% |
| `LastPublished` | 13% |
| The collector's decisions and reads, which overlap the above | 23% |

- **Copying the `State` for each decision** was to be removed. But `Order.Decide`'s own code, with that copy, was 0.4% of the profile. An undo list would have touched every rule, so the copy stays.
- **`LastPublished`** could stop at the first ancestor that is older than every layer published in the last second. That needs a stored bound, which old rows lack, and would save about 2 µs.
