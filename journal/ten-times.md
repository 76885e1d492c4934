# What a reference costs, and how to make that a tenth

The aim is ten times the references of 1eaaa134 on the same cores. There a reference cost the nodes 917 µs of CPU at saturation, so it must come to about 80.
**The design below was the plan,** and its gains are estimates. Its typed tables gave way to [packed pages](packed-pages.md), [checkpoints](replica-checkpoints.md), [lean rules](lean-rules.md) and [another recount](recount.md).

## The budget

This is one run of eefcf109, with three nodes, four shards, 200 clients, heartbeats and expiring tokens, at 1,000 references a second. Its disks were in memory, so syncs cost nearly nothing.
That rate saturated three cores of a very busy machine. **So the total is no measure of capacity, and must not be compared with the 917 µs.** Use the shares.
The last column has those of 1eaaa134 at 6,000 a second on ten cores, where the costs of each commit were spread over more references.

```sh
tidemark-lab bench --fleet --large-bucket=false --holders 200 --holds 2000 --rate 1000 --layers 100000 \
    --working-set 3000 --duration 10s --warmup 8s --profiles p --out p/run.json && lab/bench/budget.py p
```

| | µs | Share | 1eaaa134 |
|---|--:|--:|--:|
| **Carrying calls** | **532** | **24%** | **23%** |
| Codecs, contexts and channels | 283 | | |
| Callers' sockets; plain HTTP and roll calls | 79; 70 | | |
| Go's scheduler, relays, authorisation, and unassigned | 100 | | |
| **Rows** | **656** | **30%** | **37%** |
| Arbiters deciding; applying commits, three times | 144; 94 | | |
| Reads outside decisions; ancestors' times; walking chains | 67; 69; 60 | | |
| Pebble's background; full marks; replicas' digests | 53; 69; 100 | | |
| **A publish's checks** | **455** | **21%** | **24%** |
| `Witness` and `ConfirmLosses`, over HTTP/2; HEADs | 287; 168 | | |
| **The log** | **328** | **15%** | **4%** |
| Raft and gossip; writes and syncs | 135; 15 | | |
| Shipping to the bucket; tickets and receipts | 141; 37 | | |
| **The rest** | **205** | **9%** | **13%** |
| Condemning, deleting and expiry; signing; Go's collector | 106; 56; 43 | | |
| **All** | **2,177** | | |

No part is more than a third, so no single change gives even twice the capacity. On 1eaaa134, every local patch together saved 45%, unsafe ones included.
Keeping all rows in an ordered tree in memory, with no Pebble, saved only 10%. So a faster key-value engine is not the answer.

## The roofline

The primitives were measured on the same kind of machine. The last column is for the standard mix, with 500 commits a second at 150,000 references.

| Primitive | µs | For a reference |
|---|--:|--:|
| Deciding a pin and its release; a publish's whole life, in arrays | 1.8; 3.4 | 6.6, on three replicas |
| Encoding a 60-deep chain, cached; uncached | 0.3; 15 | 4 |
| An HMAC; a presigned URL | 0.3; 0.7 | 12 |
| A sync; a round trip with wake-ups | 100 to 170; 100 | 2.5 |
| A socket's write and read | 10.6 | 27 for 2.5 calls, and 8 for 0.76 HEADs |
| **All** | | **60** |

Tickets, receipts and sealing the log add about 5 µs, by estimate. A host makes ten calls a second, so it cannot batch them, and more than half of the roofline is packets.
A prototype with the graph in arrays and one polled loop took 41 to 45 µs at 80,000 a second, and 56 µs with 2,000 connections. It had three synced replicas, and no store, TLS, links or elections.
With those connections its one reading thread missed the p99.

## Small changes

These are in `lab/alternatives/trim`, as patches that apply in order. The first three are now [in the product](lean-publish.md), and their patches are gone. (The fifth has since [won](background-budget.md), and its patch is gone.) Each was measured against the one before, in one short run on the same three cores.
They still need a quiet machine, tests of their own, and the fault tests. The fourth fails `TestOnlyABusyShardWaitsForLargerGroups`, which expects the present wait.

| Patch | Run | Before | After |
|---|---|---|---|
| 1. `Witness` and `ConfirmLosses` on the trunk | 800 a second | Those calls are 11.7% of the nodes' CPU | 2.0% |
| 2. Roll calls on the trunk, where each now opens a connection | The same, with 200 holders | Plain HTTP is 2.8% | 1.8% |
| 3. Ask the witnesses during the node's own HEAD | 60 a second, a store 20 ms away | A publish's p50 is 104 ms | 80 ms |
| 4. Cut a group after 1 ms, unless commits have slowed | 400 a second, one shard | A pin's p50 is 6.7 ms, and its p99 15.6 | 4.2 and 14.2, for 17% more CPU |
| 5. Scan 5,000 objects a second, one listing at a time | 100 a second, one node, 200,000 objects | 1.5 cores, and a pin's p99 is 215 ms | 0.7 cores, and 9 ms |

Some of the first patch's saving moves to the trunk's own rows. On 1eaaa134 its net gain was 7%. The fifth was measured against no patch, and makes a pass over 50 million layers take three hours.

Three other changes were considered and left out.

- **Stop `LastPublished` at the first published ancestor.** That saved 6% on 1eaaa134. But an ancestor can be published again, so it needs a bound in the shard's state, and each such publish would undo the gain for all older chains. Typed tables make the walk cheap anyway.
- **Answer `ConfirmLosses` without a commit.** A deposed leader could then deny a loss that its successor has recorded.
- **Bound the witnesses.** A seal asks half of all nodes, so it gets dearer as the cluster grows. A fixed committee would weaken I15. Batching, below, keeps I15 and bounds the calls, but not the HEADs. [A committee](witness-committee.md) has since been built.

## Typed tables

[Packed pages](packed-pages.md) were built instead of these records.

### The rows stay the common language

The log already has effects: a commit is an `engine.Batch` of puts and deletes. A base is the rows in the order of their keys. Digests, rebuilds, PostgreSQL and the salvage all speak those rows.

**So typed tables are only how one replica keeps some rows.** They decode a row when a batch is applied, and can encode it again, byte for byte. The log's entries, the bases and the row format do not change.
Old and new replicas can then serve one shard, and their digests check the new code against the old.

Typed log entries would save about 8 µs of encoding and decoding, and perhaps half of the 519 bytes that a reference logs. They would also change every stored format at once. Leave them until a profile asks for them.

### Which tables

| Rows | Become | Bytes for each layer |
|---|---|--:|
| Layers and links (`l`) | Records of 84 bytes in slots, each with its parent's slot. A hash finds a serial, and a tree of slots gives their order. | 93 |
| References and dying children (`r`, `c`) | Lists through the children's and snapshots' records, in the order of their serials | included |
| Snapshots (`s`), their tokens, and the namespaces' index (`n`) | Records of 72 bytes, each with its token's record, and three indexes | 30 |
| Holds (`H`, `h`) | Records in a list for each holder, and one for each held layer. A hash finds the latter, so a pin writes no layer's record. | |
| Other tokens (`t`) | Records in a hash, and a tree in the order of time | |
| The queues (`p`, `d`, `e`) and tombstones' times (`x`) | Trees that grow at one end | |

That is about 125 bytes, which is within 150 and misses 100. Wrapped keys and labels come on top. Kinds, namespaces and actors are interned.
Whatever does not fit a record stays encoded in an overflow arena, so a new field needs no new layout. `Layer.Ancestors` is not kept, but made again from the parents when the row is encoded.
Links keep their copies, and so does a layer whose ancestor is about to be dropped. All other tables stay in Pebble.

Records and indexes are in anonymous mappings, outside Go's heap. They grow by chunks, and a hash splits one bucket at a time, so nothing is ever copied whole.

At 100,000 a second, an hour of tokens, tombstones and deleted layers would take about 40 GB. So each checkpoint moves the rows that have ended, and are two minutes old, to Pebble in sorted files.
Each replica decides that by itself. A token that is dated after the last move is looked up only in memory. An older token, or a serial that is not in memory, falls through to Pebble.

### The rules stay single

`schema.View` gets a second field beside its `engine.Reader`: an interface `Tables`, with typed reads such as `Layer`, `Chain`, `Children`, `HoldsOn`, `Token` and `Queue`. `schema.Tx` gets the matching writes.
Today about 35 files build those tables' keys themselves. They all move to the typed methods, and the key functions become private. The rules keep their names and their logic, and still do no I/O.

| Implementation of `Tables` | Used by |
|---|---|
| The records | `catalog.Committed`, on every engine and in the simulation. Only applying a batch changes them, under the shard's write lock. |
| A typed overlay on those | `arbiter.Order`, as its overlay is now. It keeps an undo list for a decision, answers `Uncommitted` for G10, and encodes its changes once, at the cut. |
| Today's code over keys | At first everything. In the end only a test, which compares the others with it. |

A leader does not decide in the records themselves, because a failed commit would then have to be undone there, and readers would see what is not committed.
The records also implement `engine.Reader`, for digests and dumps. `Order.Decide` must stop copying the whole `schema.State` for each decision.

Nothing keeps a count of references, but an empty list is a shortcut too. So `Committed.Doomed` takes a second proof beside `Covered`, which only a **recount** makes.
The recount reads every layer's parent, every snapshot's head, every hold and the other references, without the lists, and tests each against the layers that were condemned before it began.
A hit stops deletion on the shard. The prototype recounted 20 million layers in 0.7 s. With a tenth of a core, that delays reclamation by about 7 s at that size. A planted bug must unlink a live child from its list, and be caught here.

### Checkpoints, bases and restarts

`Log.View` remains the one way to copy a shard. While a view is open, applying a batch first saves the old encoded row of each key that the view has yet to reach. The view reads a few hundred rows under the read lock at a time.
Copying pages on write would be simpler, but new children touch random parents, so it would soon copy them all.

A replica's checkpoint is a base's parts on its own disk. It takes one when its log reaches half the size of the last, and only then drops that log.
Pebble is flushed first, so it is never behind the checkpoint. A restart loads the parts, and replays the log into the records; Pebble skips what it has.
A hundred million layers are 330 million rows. At 0.3 µs each that is 25 s on four shards, and the log adds up to half as much. Reaching 20 s would need an image of the arrays, which is a second format.
A damaged checkpoint is `rows.ErrUnreadable`, and the replica is rebuilt as it is today.

| | |
|---|---|
| PostgreSQL | It still stores all rows and the log. A shard's leader and one standby node load the records from a `View`, and follow `Entries`. Its cache and its reads for decisions go. Its capacity stays that of its writes. |
| Salvage | It applies the same batches to the same records, in mappings of files, so that one machine can hold all shards. `mend` and `migrate` use the typed methods. |
| Migration | At its first start, a replica reads those tables from Pebble, writes a checkpoint, marks its directory as the new layout, and only then deletes the ranges. After a crash it starts again. Rows of formats 8 to 10 that do not encode back to the same bytes stay in the overflow arena. |
| Memory | Each replica gossips its bytes and its limit. The leader warns at 70% of the smallest voter's limit, and refuses `AddLayers` at 85%, through a field of `Env`. Pins, releases and deletions go on. Applying never refuses. A node that lacks the room declines a new replica before it loads one. |

## The batched path

[Calls in batches](batched-calls.md) says what was built.

Today each call has a goroutine, a context, a timer, a channel and several wake-ups. The five hot calls become plain structs that pass through stages, with one hand-over for each batch.

1. **Read.** A few pollers, about one for each four cores, own the trunks' sockets. Each reads all that are ready, decodes into pooled structs, and checks the door, the ticket and the grant. With TLS, a connection keeps its reading goroutine, which feeds the same batches.
2. **Gather.** A publish waits here for what it needs from outside. Each millisecond, a node sends one `Witness` to each chosen peer and one `ConfirmLosses` to each shard, for all that wait. Its HEADs go out from the pollers. A batch that is denied is asked again key by key.
3. **Decide.** The arbiter takes a slice of calls, and runs the same rules.
4. **Wait.** A group's calls wait together for its commit, and some then for the bucket, in a queue ordered by stamp.
5. **Answer.** The poller walks the chain, signs straight into the connection's buffer, and writes once for each connection.

`shard` has each call once, as three functions with no waiting: prepare, decide and reply. The blocking method runs the same three, and serves JSON, curl and the simulation.
Whatever is rare leaves the batch for that method, in a goroutine: a relay, a forward, a new link, a quota's reservation, a name or a cold token. That is safe because a token makes a second try harmless (I8).
One sweep every 100 ms ends the calls that are overdue.

The trunk's frames stay as they are. Letting a release ride with the host's next call would save up to 10 µs. It changes the SDKs, so it comes last.

## The order of work

Each step can land by itself. The estimates start from 917 µs.

| Step | Needs | Checked by | µs afterwards |
|---|---|---|--:|
| 1. The five patches | | The fault tests, and an upgrade | 830 |
| 2. `Tables` over keys; every rule uses it | | The same simulated seeds give the same batches | 830 |
| 3. The records, which nothing uses yet | The interface of 2 | Random batches against a sorted map: the same rows and views | 830 |
| 4. Every engine fills the records beside its rows | 3 | Their digests are equal, in all tests | 850 |
| 5. Reads and the overlay use the records; the recount; the limit on memory. The row caches and prefetches go. | 2, 4 | The simulation and the planted bugs | 580 |
| 6. Checkpoints; those tables leave Pebble | 5 | Power cuts, rebuilds, and the data of earlier versions | 510 |
| 7. The hot calls as three functions | | The existing tests | 510 |
| 8. Pollers and batches | 7 | Overload, floods and fuzzing | 300 |
| 9. Gathering; lean HEADs, DELETEs and listings | 8 | The tests of copied buckets | 120 |

The last 40 µs need a new profile. Five owners can work at once, after they have agreed on `Tables` and on the struct of a call.

| Owner of | Files under `internal/` | Steps |
|---|---|---|
| The rules | `catalog/**`, `collector`, and `lab/sim` and `lab/mutants` | 2, the recount |
| The records | A new `catalog/tables`; `arbiter/{order,overlay,cache,cold}.go` | 3, 5 |
| Their storage | `engine/**`, `shipper`, `salvage`. Engines get the records through an interface, since they may not import the catalog. | 4, 6, memory |
| The calls | `transport/**`, `server`, `arbiter/loop.go`, `ownership`'s waits, `shard/{holds,reply,settlement}.go` | 7 and 8, for pins and releases |
| The publish | `store/**`, `shard/{layers,snapshots,losses,ages}.go`, and `lab/bench` | 1, the rest of 7, and 9 |

## What it has come to

Each comparison ran in turn, three times, on a 32-core machine of its own, with 2,000 connections. "Waited" is how long that machine's cores waited for their host. The search was `bench --fleet --large-bucket=false --working-set 20000 --shards 6 --node-cores 0-7 --find-capacity --duration 50s`. [Later runs](runs/against-the-targets.md) have the other commands, and the present figures.

| Capacity, nodes on eight cores | References a second | µs each | Waited, s |
|---|--:|--:|--:|
| 1eaaa134 | none; 5,025; none | 1,326 | 1 to 4 |
| a6c4da2c | 18,600; 17,056; 24,386 | 371; 400; 287 | 1 to 2 |

That is 3.4 to 4.9 times, against a must of 5, and it rests on one search of the old version. Its other two held 10,000 for a second, were then offered 20,000, and never recovered.
One of those also refused two late replays with `token_expired`. The searches were short, and each confirmed its rate for only 7 s.

| 8,000 a second | A pin's p99, ms | The nodes' cores | Waited, s |
|---|--:|--:|--:|
| 1eaaa134 | 428; 66; 56 | 12.6; 13.0; 12.8 | 254; 116; 230 |
| d27b929a | 76; 77; 10.3 | 6.4; 6.1; 5.5 | 296; 175; 69 |

The machine was too contended for those latencies to mean much. The new version's waits include a second load, of 42,000 pins of one snapshot a second. It served all of those, with a p99 of 109, 48 and 50 ms, at 141 to 156 µs each.

The batched path was also timed by itself, at 30,000 a second with 2 million layers.

| | Served | A pin's p99, ms | µs each | Waited, s |
|---|--:|--:|--:|--:|
| Rows in memory, d294233b | 3%; 23%; 14% | over 5,000 | | 194 to 426 |
| With batches, db12a691 | all | 60; 120; 41 | 412 to 414 | 84 to 138 |

One of the collapsed runs counted a violation, whose text was not kept. Its store had run out of descriptors, and the same later showed as "the store has ended".
No part now dominates but the sockets. [Batched calls](batched-calls.md) and [packed pages](packed-pages.md) say what is left: fewer packets, and fewer rows for each reference.

The whole machine, with 20 million layers, served all of 45,000 references a second for 25 s, but no run held that rate. It used 24 cores, of which the nodes took 15, and each node took 3.4 GiB.

| | A pin's p99, ms | In the worst 10 s | µs each | Reclamation's p99, s | Waited, s |
|---|--:|--:|--:|--:|--:|
| db12a691 | 66; 46; 83 | 88; 64; 96 | 324 to 339 | 1.1 to 4.1 | 1 to 5 |
| f571a9c2, which recounts | 76; 95; 38 | 146; 112; 58 | 334 to 338 | 6.7 to 7.6 | 2 to 3 |

The run with 38 ms failed only because its backlog grew by 2 s of work. The recount frees layers in laps of about 6 s, so a short run may just see that swing. The generator was itself 12 to 22 ms late at the p99.

TLS, grants and quotas were compared at 20,000 a second on the whole machine, which waited 1 to 7 s for its host. Capacities were not compared.

| | A pin's p99, ms | The nodes' µs each |
|---|--:|--:|
| Without, f571a9c2 | 13; 10; 11 | 480; 432; 463 |
| With, 0fbae710 | 72; 27; 28 | 518; 519; 531 |

On that machine, `BenchmarkRetention` deleted 2,737 to 3,447 snapshots a second, against a target of 5,000. Each cost the nodes about 2.4 ms.
