# A collector that keeps up

## The problem

Three things made the collector fall behind just when it mattered.

- A store, or a proxy before it, that lost the reply to a DELETE left a sweeper waiting for its 15 s timeout. With four
  sweepers to a shard, losing one reply in twenty nearly stopped deletion.
- Condemning went 128 layers at a time and waited for each commit, so it slowed down when commits did.
- An upload that landed after its layer had been deleted stayed until the next listing of the whole bucket.

## Lost replies

`tidemark bench --lost-deletes SHARE` puts a proxy before the stores that performs a DELETE and then says nothing.

| Option | What happened |
|---|---|
| A shorter timeout | Not built. Any fixed value is too long for a store in the same rack, or too short for one that is busy. |
| More sweepers | Eight instead of four, which stays. Alone it only doubles a rate that is nearly zero: see the first two rows below. |
| Send the DELETE again when its reply is late, and take the first answer | Chosen (511ac03). Late means four times the usual wait, and at least 50 ms. |

Sending it again is safe because a condemned key is never used again (I4). The pauses double after four tries, so a store that is
merely slow gets few extra requests.

| | Replies lost | From the last reference until the bytes are gone, p99 | Notes |
|---|--:|--:|---|
| One request | 5% | 7.9 s | 1,000 references a second on a busy machine, one run each |
| | 50% | 65.5 s | 255 of 960 layers had not gone by the end |
| Hedged | 5% | 1.6 s | |
| | 50% | 1.3 s | |
| Hedged (272d8c9) | 5% | 1.28, 1.28, 1.27 s | 8,000 a second, a million rows, 30 s, on a quiet machine. Pin p99 11.6, 9.1 and 8.9 ms. |
| | 50% | 1.28, 1.28, 1.28 s | Pin p99 8.5, 8.8 and 8.8 ms. |

In the last six runs the backlog's age changed by between -0.06 and 0.14 s, so it did not grow.

## Purges

One decision now condemns a layer together with the ancestors that only it kept ([deleting-needs-proof.md](deleting-needs-proof.md)),
so a chain costs one commit instead of one for each layer. Keeping several batches in flight was not built.

**Measured, the collector is slower than it was.** The two versions took turns on one 32-core machine, at 8,000 references a second
([commands and latencies](earlier-benchmarks.md#a8be79c-against-8dea747)).

| | 8dea747 | a8be79c |
|---|--:|--:|
| A purge of 250,000 real layers, in layers a second | 34,055, 38,018, 39,526 | 21,830, 29,238, 25,415 |
| Pin p99 during it, in ms | 19, 18, 16 | 36, 23, 34 |
| 60-deep chains gone, p50 in s | 0.82, 0.72, 0.82 | 1.53, 1.43, 1.53 |
| The same, p99 | 1.03, 0.83, 1.03 | 1.74, 1.64, 1.85 |
| Ordinary garbage gone, p99 in s | 0.27, 0.26, 0.27 | 1.28, 1.27, 1.28 |

Both versions are over 20,000 layers a second and under 5 s. A million layers were not tried, and 8dea747's figure here is three times what 7aed4f9 made with a million
among 20 million rows, so that target is not shown. The causes were not told apart. A busy shard now commits at most every 5 ms, and the collector still waits for each commit, which may explain the purge.
It cannot explain a whole second more for ordinary garbage, which is the same in every run. That fits the new rule that a deletion waits for the
ownership record, which is written once a second ([deleting-needs-proof.md](deleting-needs-proof.md)).

## Late uploads

The collector lists the keys of recently issued layers by themselves (`reconcileRecent`), which it has to do for the ownership
check anyway. A late upload nearly always belongs to a recent layer, so it goes without waiting for the whole bucket.
