# The layer format, version 3

## The problem

[Version 2](layer-format-2.md) stores a block once within a layer. But a guest's page cache is mostly files of its base image, which is another layer. Running gcc once stored 13 MiB, of which 11 were in ancestors already.
And all parts of a layer had one key prefix, for which S3 serves 5,500 GETs a second.

## What a pointer names

| | Why not |
|---|---|
| A range of the parent's file | Pointers would lead to pointers, and a read could take 60 steps. |
| A block's sum | Every reader would need a table of all sums. |
| A layer's ID and a block | IDs change when the catalog loses an unsealed layer, and say nothing about the bytes. |
| **An ancestor's place and a block, with that ancestor's tail sum** | |

The sum is already in the ancestor's kind, so the check needs no request. A push onto a full chain moves its layer onto a merged copy, and so points only below that merge.

A writer points only to blocks that a file of its parent still has. Otherwise the size of a checkpoint would confirm a guest's guess at a block that its template's maker had erased.
A merge, or a checkpoint with no VM, can have a parent from before such an erasure. It tells no more than the holder of the chain's keys can read anyway.

## Finding the blocks

Each ancestor gets a table of its sums, at 24 to 32 bytes a block, and chains share the tables. A table of tags alone would be a third of that, but each hit would need a read, and for a push that is a round trip.
Streaming all sums past a table of the new blocks needs no memory, but costs about 6 ms for each GiB of the chain at every checkpoint. Both were ruled out on paper.

The tables only save space. So they have a hard limit, a build loads about as many bytes of sums as it has data, and sums that are late or damaged are skipped.

## The result

A guest of 2 GiB ran git, npm's modules, a Node.js process, gcc, tsc, prettier and Python, with a checkpoint after each of 13 turns. The replays push the files of 1eaaa134's checkpoints, so they have the very same bytes.

| MiB | First checkpoint | The turns | | With `init_on_free=1`: first | The turns | Of 118.2 |
|---|--:|--:|--:|--:|--:|--:|
| 1eaaa134 | 154.0 | 118.2 | 100% | 137.4 | 68.9 | 58% |
| Replayed with pointers | 38.7 | 85.4 | 72% | 22.1 | 39.0 | 33% |
| Replayed with libzstd at level 1 too | 36.3 | 83.4 | 71% | 21.7 | 38.1 | 32% |
| A new run with the agent, mostly at level 3 | 36.5 | 80.7 | **68%** | 21.5 | 37.2 | **31%** |

An earlier trial gave 79% for pointers to the base image alone, and 73% for any ancestor. Deltas against the parent's page gave five points more, but a fault would need two chunks, so they were not built.
Most of what remains without `init_on_free` is pages that the guest has freed.

Pointers scatter a memory over its base image, which [costs requests](storing-working-sets-together.md#what-each-step-gained).

## Spreading parts

A spread layer's parts take turns among eight of its shard's 32 prefixes. Using all 32 would take 32 listings to delete an orphan, and would put one layer in several buckets.
With every fourth prefix, a layer stays in one bucket if there are 1, 2 or 4. Other repositories do not spread. The gain has not been measured, since that needs S3 itself.

The flag is a bit of the row's part size, so that rows, copies of ancestors and proofs carry it unasked. **That made me careless.** A link gets its chain through the API's message, dropped the bit,
and signed URLs for the wrong keys. My test had read a spread layer only on its own shard.
