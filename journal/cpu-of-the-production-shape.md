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

On a quiet machine, with three nodes on twelve cores, these are three alternating runs each of be214747 and af7909b8. The second has other changes too, and its opens make one more call, for [an early hold](early-holds.md).

| `tidemark-lab bench life --node-cores 0-11 --step 6s --load start=1500,5000` | Before | After |
|---|--:|--:|
| Milliseconds of CPU for a life, at 1,500 a second | 2.84, 2.47, 2.97 | 2.29, 2.56, 2.71 |
| At 5,000 a second | 1.38, 1.26, 1.44 | **1.07, 1.24, 1.32** |

Other machines took 4 and 7% of the CPU from the last two runs after, and 13% from the last one before.

## Allocations and keys

A reference allocated 49 KB in 340 objects. Decisions now keep one buffer for rows, pins and releases skip the texts that they do not need, a key keeps its HMAC's state, and a sandbox's name is read without a regular expression.
That left 43 KB in 325 objects, with what other changes added meanwhile. By their shares of the profile, those are about 2% together. **The quiet machine could not show it:** at 8,000 a second a reference took 720, 617 and 622 µs before, and 631, 669 and 730 after, with the log's increments and the opens' second call.

A look-up of a cited hold on another shard took two commits and a goroutine. On sixty machines, over a thousand waited at a popular template's shard. It now takes one commit, in a batch.

## What is left, largest first

These are shares of a profile with the long beat. Nothing in it has more than a twentieth.

1. **Fewer commits and packets.** At 30 lives a second the nodes already make 500 commits a second, and take over a core of a busy machine. Between 1,500 and 5,000 lives a second, each further life costs only about 0.7 ms.
2. **The store's requests** take 13%: a HEAD by each witness, and a signature for each layer of each pin.
3. **Finding rows** takes about 10%, most of it in waits for memory as chains are walked.
4. **Protobuf's reflection** takes 3%, and a grant's JSON 1%. The three SDKs and their users' own signers make that JSON.

One row for a pin, in place of its hold, reference and token, had been estimated at 7%. That was wrong: applying all rows on all three replicas takes 3.4%, so it could save about 2%, for a change of format.
