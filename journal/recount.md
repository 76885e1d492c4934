# A recount before every deletion

`Condemn` looks for a layer's reference rows. Those are an index of what the layers, snapshots and holds say themselves. When the rows moved to
[pages of our own](packed-pages.md), that index came to rest on new code. A bug that lost one row would be the same on every replica, so their digests
would agree, and a layer that is in use would be deleted. Only `fsck` compared the index with the rows, and nothing waited for it.

So a DELETE, and the release of a link, now need a second proof beside `Covered`. A recount makes it. It reads every layer's parent, every snapshot's head,
every hold, the trash and the sandboxes, and no reference row. If something rests on a condemned layer, the shard raises an alarm. That layer and its ancestors
stay even after a resume, and each new leader finds them again. They stay condemned too: their bytes are safe, but no command makes them usable again.

## The options

| | Cost at 200 million layers | Delay | |
|---|---|---|---|
| Look at the references again before the DELETE | Nothing | None | It would miss a row that is lost for good. |
| One pass for all that was condemned before it began | 10 core-seconds a pass | One to two passes | Not built |
| **A lap that can be joined anywhere** | The same | One lap | Built |
| Summaries of where each range of rows has its parents | Little | Little | It is another index. Templates give every range an old parent, so it would rarely skip one. Not built |

Nothing is older than what it rests on. So a lap leaves out the layers and snapshots from before the oldest layer that waits. That helps only while no old layer is being deleted.

## What each change gained

These are from `go test ./internal/arbiter -run XX -bench 'Catalog/(Mark|Recount)' -layers 1000000`, with a snapshot for every three layers.
The machine was overloaded. Between the two runs, the benchmarks that the change hardly touches also became 1.4 to 1.7 times as fast, so **most of the difference may be noise**.

| ns for a layer | Mark | Recount |
|---|--:|--:|
| With `Scan`, whose copying was half of the profile | 86 | 96 |
| With `Skim`, which visits rows in their pages, and numbers decoded eight bytes at once | 44 | 52 |

That makes 9 and 10 core-seconds for 200 million layers, by extrapolation. Waiting for memory is a sixth of the recount's profile, so its roofline is about 8 ns. Decoding is half.
`Skim` also opens no view, which would make commits dearer, and passes over the tombstones that have moved to the disk.

## The pace

The first version read a million rows a second on each shard, or more if a lap needed it. That was a wrong guess: small shards went round several times a second.
With a million layers on four shards it took 0.12 cores.

Now the rate grows with the time for which the oldest layer has waited. It took 0.05 cores on the same catalog, in a run with fewer references, and reclamation's p99 was 2.1 s.
It needs no estimate of a lap's length, and makes up for late timers. The rest of this table is computed.

| Rows in a shard's lap | A lap, in steady state | Cores for that shard |
|--:|--:|--:|
| 4,000 | At once | |
| 330,000 | 1.4 s | 0.01 |
| 3.3 million | 4.5 s | 0.03 |
| 67 million | 18 s, and 25 s for the first | 0.15 |

**So the price at 200 million layers is about 0.6 cores while old layers are being deleted, and 18 s more until their bytes are gone.**
That is within the minute that a held rate allows, and misses the aim of 5 s, which would take two cores.

## What it does not cover

- A sandbox may outlive a base that an operator gave up as lost. So the recount passes over sandboxes that are older than the shard's last accepted loss.
- It does not read the reserves of formats 8 to 10, or rows that cannot be decoded.
- If a snapshot's own row is lost together with its reference, nothing on the shard says that it existed.

The planted bug `childLosesItsReference` writes no reference for a child. The simulation must then end with the recount's alarm, and not with a deletion.
