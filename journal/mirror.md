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

**The p99 is about 9 ms, or 6%, higher with the mirror,** and two of its three runs lie above all six without. 
So a later test gave the mirror and its store eight cores of their own, with that store in memory, and took turns of 10 s. It had 60 shards, and the same load.

| The p99, in ms | None | A mirror | None | A mirror | None | Processor time lost to other machines |
|---|--:|--:|--:|--:|--:|--:|
| First run | 222 | 214 | 220 | **291** | 210 | 11 s |
| Second run | 208 | 213 | 205 | 211 | 239 | 0.6 s |
| Third run | 582 | 1,204 | 379 | 239 | 3,195 | 596 s |

Three of the first four turns with a mirror lie among those without. In the fourth the median rose too, by 15 ms, in the run that lost some time. So the 6% did not show again, but these runs could not show a cost below about 3%. The reads of a round are still not spread.

The first copy's time includes the process's start, its probes of the store and a second round, which do not grow with the data.

The 20 million layers were rows with no objects, with 10 million snapshots, on four shards. Loading them took 29 s, writing the new logs 10 s, and the recovery on three nodes 12 s. So a salvage need not mend shard by shard.
That mirror had only bases.

### A promotion after a day

A day has 17,280 rounds. Under a thin load no shard takes a new base, so 60 shards have a million pages. Amazon gives a prefix 5,500 reads a second, which makes three minutes at best.

| Option | |
|---|---|
| Ask for a new base every few hours | A large shard's base has gigabytes. |
| One object for all shards' pages of a round | It would also spare writes. But each shard's load would then read every object, or all shards would have to load in step. |
| **A shortcut: one more page for the last 64** | Chosen. Writes are blind, so pages may overlap, and the leader needs nothing new. It reads its log twice. |

The steps that only wait for the store also take 16 shards at once, where they took four. These runs had 60 shards, 120,000 layers, 200 rounds and a store 20 ms away. Each is one run on a busy machine, and the two changes were not timed apart.

| Seconds | Reading the catalog | Ending the old cluster | Writing the logs | Until a sandbox is read | Requests |
|---|--:|--:|--:|--:|--:|
| Before | 21.5 | 21.4 | 13.1 | 75.0 | 32,534 |
| After | 5.1 | 7.3 | 3.4 | 27.9 | 10,897 |

**A whole day was not run,** because the test made only 2.5 rounds a second. Two shards with 600,000 layers and 2,578 rounds, which is three and a half hours, were read in 1.7 s, and a sandbox after 13.3 s and 931 requests.
By count, a day is about 350 requests for each shard, or 21,000 for sixty.

## Damage in the mirror's own store

| Option | |
|---|---|
| The drill copies what it misses | It has the exact list. But it would need a key to the first site, and somebody would have to run it. |
| Begin a new chain now and then | That stops the whole time, and waits 20 minutes (M6). |
| **Compare each later base with a listing** | Chosen. It costs about one request for 1,000 layers, and at least 32 for each part of a base. |

A base also names layers that were condemned since, and perhaps never copied. So a repair that the first site cannot give is dropped, where any other layer would stop the time. The first site reports its own losses.
The models do not have repairs or shortcuts.

## The test

`TestAMirrorOutlivesTheFirstSite` kills and freezes the mirror's processes and kills a node, while clients save, fork and delete. At a random moment it then destroys all nodes and both stores, and promotes the mirror.
Each snapshot that is owed must restore with the checksums that its client computed, no earlier deletion may be undone, and each sandbox must resume from its last checkpoint before the time, or a later one.

## Not built

- Nothing repairs the record or a plan, or a layer that has the right size and other bytes.
- A round ends before the next is planned, so one very large layer holds up the copying of later ones, and the link is idle for about a second between rounds.
- Both sites keep one repository ID, so a machine that calls both has one journal of its commands' holds. A killed command's hold could then be left at the other site.
