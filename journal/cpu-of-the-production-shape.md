# Where the production shape's CPU goes

## The problem

Eight cores should serve 25,000 references a second with TLS, grants and sandboxes. That is 320 µs each.

## The measurement

`tidemark-lab bench --production --rate 8000 --shards 3 --profiles DIR` ran on a quiet machine, with three nodes on eight cores. A reference took 660, 688 and 714 µs at e669cc45, and 558, 581 and 585 at 36feb9f8.
The runs lasted 14 s, which is too short for retention to have much to do. The highest rate that is held was not measured.

Each sample counts for the innermost package of ours on its stack. These are the medians of the three later runs.

| Package | Share, % | What it does |
|---|--:|---|
| `engine/tables` | 11.7 | Finding and changing rows, on three replicas |
| `store/s3` | 10.9 | HEADs, probes, and signing URLs |
| `transport/mux` | 10.5 | Frames, protobuf and TLS |
| `transport/poll` | 8.5 | The callers' sockets |
| `catalog/schema` | 5.4 | Rows' codecs |
| `shard` | 4.1 | Checking requests and building replies |
| `security/apikey`, `server/auth`, and its `grants` | 5.7 | Grants and rights |
| `engine/bucketlog` | 2.3 | Compressing and encrypting heads and segments |
| Go's scheduler | 8.2 | |

Across all of those, system calls take 16%, and allocation 7%. **The profile is flat,** so no one change gives more than a tenth.

## What was changed

| Change | Its share before, on a busy machine |
|---|---|
| One goroutine for a batch's HEADs | 6% in a trial; see [the waits of a publish](checking-beside-the-log.md) |
| A certificate's ID was formatted with `fmt` at each read and write between nodes. | 0.5% |
| Each look at whether deletion is paused formatted an alarm that it did not need. | 0.4% |
| A snapshot's publisher took several strings to decode. | 3% of the allocations |

## A wrong guess

Codecs and allocations looked like the quick gain, since a reference makes some 400 allocations. But no place makes more than a ninth of them, and all of them together cost 7%.

## The calls of a life

A fork's open, its confirmation, a close, a deletion and the look-up of a source each had a goroutine, a context and its timers. They now [go in batches](batched-calls.md), as pins do.

A busy machine cannot reach the rates at which commits are shared, so these profiles were taken with a beat of 24 ms. At 900 lives a second the nodes took 1.74 cores before and 1.63 after, in one run each.
The calls that have a goroutine went from about 12% of the samples to 3%, which is now mostly the witnesses'.

A call that opens or closes many sandboxes would not pay. Each open has its own host and grant, and calls that arrive together already share their commit and their write to the bucket.

## What is left, largest first

These are estimates.

1. **Fewer rows for a pin.** Its hold, reference and token are three rows, which each of three replicas writes and later deletes. One record could save 7%.
2. **Fewer packets.** Sockets and the wake-ups that they cause are a quarter of all. Only callers that send several calls at once can change that.
3. **Binary grants, and a key that keeps its HMAC's state,** could save 2%. The three SDKs and their users' own signers make today's JSON.
4. **Heads that keep their compressed entries** could save 2%. Each write now compresses the whole tail again.
