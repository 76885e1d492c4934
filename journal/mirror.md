# A mirror in another region

[The guide](../docs/how-to/mirror.md) says how to use it, and [the rules](../docs/internals/mirror.md) how it works.

## The problem

If the bucket or its region is lost, so is everything since the last manual copy. That copy needs deletion paused, which is four days for 4 PB at 100 Gbit/s.
A store's own replication will not do. Amazon's needs versioning, which nodes refuse. It copies objects in no order, so its log would name layers that it lacks, and it would repeat a mistaken deletion at once.

## Where each shard's copy ends

| Option | |
|---|---|
| Each shard's head, as the mirror finds it | The first design, and wrong. A client saves on one shard and then deletes the older snapshot on another, between the two reads. The mirror then has neither, although one was acknowledged long before. The model `cut` shows it in nine steps. |
| A barrier that stops all shards for a moment | It needs no clock, but it would show in the first site's p99, and one shard that is down would stop the others' answers. |
| A mark on each shard, which counts if all marks fall within one write to the bucket | It needs only monotonic clocks. But on a near store or with hundreds of shards it would seldom count. |
| **One time, by the dates that the log already has** | Chosen. `salvage --to` rests on the same dates. An answer waits for the bucket, so clocks may differ by as much as that takes. |

The first design had seen only the harmless half of this: a child whose parent is not sealed yet. The price of the choice is an assumption about clocks. So each round reads every shard's clock, and corrects one that is provably off.
Correcting all of them was the first idea, but a reading across 80 ms is far worse than a synchronised clock.

## How the mirror gets rows, and learns of layers

| Option | |
|---|---|
| List the bucket | It needs no node. But each round is 32 listings for each shard, it misses a layer that was added long before its upload, and absence would have to mean deletion (I13). |
| Read the log | The mirror would need the master key, and could read every layer. |
| Put a list in the clear into heads and segments | It needs no node, but makes every publish's write larger. |
| Ask the leader for the layers, and copy the log's objects | The first design. The mirror would have to know the log's layout, and a time falls in the middle of a segment. |
| **Ask the leader for both, as pages** | Chosen. A page has only the last write to each row, and ends exactly at the time. |

The log got increments and intents within half an hour of the mirror's first version. Neither changed anything that the mirror stores, but each broke its time.

- A head could then be two seconds behind the answers. For eleven minutes the main branch had a mirror that would have shown too late a time. The leader now refuses a head that lacks what it has shipped.
- A cold start finishes an acknowledged checkpoint under a later date. So a time now counts only if no shard has started cold since a reply from before it.

Both were found by reading the changes, and not by a test.

## Layers that go before they are copied

A shard keeps what it condemns after the mirror's last page. The first design gave each layer its own 30 minutes. But a parent on another shard is condemned only once its child is gone, so a mirror that was away would have cost 30 minutes for each link of a chain.
One deadline for the whole page has no such sum, and ends by itself.

A layer that a round misses is carried to the next, until it is copied or condemned. No round is given up, so the first copy needs no pause of deletion.
The first design let a round count as whole without the layers that the shard knew to be lost. But a bucket that is being emptied would then give whole times with ever fewer layers, while the older ones were reclaimed.
So one lost layer stops the time until an operator deals with it. All other layers are still copied.

## Sharing the work

Claims with a time limit were the first design. A limit that suits a job of 4 KiB layers does not suit one of 100 GB, and a restarted process would wait for its own claims.
Each process now replaces one object every 2 s, and the living divide the jobs by their order. A killed process costs 7 s of lag. Nothing depends on that division but the bytes sent.

## What the model says

`mirror` has 616,333 states. It was written after the code, and found no fault in it. Each of its ten variants breaks one rule, and loses a layer, leaks one, or changes a promoted mirror.
Its shortest trace for a late DELETE after a salvage has fifteen steps, which no test on real processes reaches. It keeps one cut, so it does not cover `promote --to`.

## Measurements

`make mirror` runs these. Both stores were 80 ms from the mirror's process, behind a proxy that delays requests but not the opening of connections. The nodes were near it. Everything shared one machine and one disk, and none met a real cloud.

| | Target | Measured | |
|---|--:|--:|---|
| The lag at 350 checkpoints a second, p99 | 30 s | 8.0, 8.0 and 7.6 s | Quiet, 32 cores. The median was 4.7 s. |
| Bytes sent, against the new layers' | 1.1 times | 1.005, 1.004 and 1.004 | The same runs. It counts bodies, and not headers. |
| A checkpoint's p99 at the first site | No change | 173, 170 and 161 ms | The same runs. With no mirror, before and after: 153 and 160, 149 and 165, 159 and 168 ms. |
| A first copy, against a plain one | 80% | 81% | One run on three busy cores: 1,330 MB over 50 MB/s, in 33.6 s against 27.2 s |
| From the command until a sandbox is open and read, with 20 million layers | 5 minutes | 55 s | One run, quiet, with a near store |

The load was 2,000 sandboxes on three nodes, with uneven turns, layers of 4 to 256 KiB and a store 20 ms away. Each phase took 20 s, so the lag's p99 rests on four rounds.

**The p99 is about 9 ms, or 6%, higher with the mirror,** and two of its three runs lie above all six without. Whether that is the leaders' pages, the burst of 256 reads at each round's start, or only the mirror's store on the same disk was not measured.
Spreading a small round's reads over its period would cost a few seconds of lag, and is the first thing to try.

The first copy's time includes the process's start, its probes of the store and a second round, which do not grow with the data.

The 20 million layers were rows with no objects, with 10 million snapshots, on four shards. Loading them took 29 s, writing the new logs 10 s, and the recovery on three nodes 12 s. So a salvage need not mend shard by shard.
That mirror had only bases. One that has run for a day also has up to 17,000 pages for each shard, which was not timed.

## The test

`TestAMirrorOutlivesTheFirstSite` kills and freezes the mirror's processes and kills a node, while clients save, fork and delete. At a random moment it then destroys all nodes and both stores, and promotes the mirror.
Each snapshot that is owed must restore with the checksums that its client computed, no earlier deletion may be undone, and each sandbox must resume from its last checkpoint before the time, or a later one.

## Not built

- A layer that the mirror's own store loses is found only by a drill, and is put back by hand. Each new base could be compared with a listing.
- A round ends before the next is planned, so one very large layer holds up the copying of later ones, and the link is idle for about a second between rounds.
- Both sites keep one repository ID, so a machine that calls both has one journal of its commands' holds. A killed command's hold could then be left at the other site.
- The chart does not run the mirror.
