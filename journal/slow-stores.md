# Slow and throttled stores

## The problem

Release 0.3 answered a store's trouble with more requests. All runs here are of real programs behind a gateway that imitates a store, on a busy machine. None met a real cloud.

- A seal's probe of checksums had one second and one try. If that failed, the node downloaded the layer. With 85% of probes refused, it downloaded 69 of 99 new layers, and at 1.1 s for each request, all of them.
- A sweeper tried each failed batch twice and then in halves, with eight sweepers for each shard. A throttled purge sent thousands of refused keys a second, and took the capacity that uploads needed.
- `status` said that all was well, or the log blamed the layers and advised `fsck`.
- The monitor asked four questions in a row under one limit of 4 s. So at 1.1 s for each, one failed HEAD made a node unfit to lead.

## One budget

`internal/store/pace` has one budget for each node and bucket. A context carries a request's class, and the S3 client asks the budget, so no caller can forget to.

| Option | Why not, or why |
|---|---|
| A fixed rate for deletion | It is too low for Amazon S3 after its prefixes have split, and too high for a small Ceph. |
| A limit on requests in flight | Stores count keys a second. One batch has 1,000 keys. |
| Sending at most a multiple of what is accepted, for each class | A purge then stays just above the store's limit, and saves are refused as often as it is. |
| Delaying saves too | Users wait for them, hosts upload without asking the node, and the callers already back off. |
| **One rate for deletion and background reads, cut when any class is refused** | Chosen. Nothing waits while the store copes. |

A cut leaves 0.6 of what was accepted. The rate then grows by e^(t/T)³, which stays low for long, and still ends an outage's limit soon.

- The first curve was e^(t/3.5 s)², and a cut needed three refusals. On a store that took 300 writes a second, it used 98% of them, and half of all uploads were still refused. A store's own burst hides an overshoot for a second, and under a limit there are too few requests to show three refusals soon.
- Cutting at the first refusal while limited, with a cube and T = 6 s, brought that to 29%. The rate then overshot for one second in seven.
- So T is 20 s where the cut has found a real capacity, and 6 s where it has gone to the least rate, as in an outage.

In the package's simulated store, which takes 3,500 keys a second beside 500 saves, those three versions deleted 2,660, 2,448 and 2,234 keys a second, and had 43, 12 and 2 refused.

Three real nodes then purged 32,000 layers from a gateway that took 800 writes a second, beside six sandboxes' checkpoints. Each row is one run of 40 s.

| | Keys deleted a second | Keys refused a second | Uploads refused | A checkpoint's p99 |
|---|--:|--:|--:|--:|
| 0.3 | 801 | 1,860 | 312 of 707 | 471 ms |
| With the budget | 632 | 92 | 64 of 440 | 300 ms |

So the purge is a fifth slower. Uploads are still refused before the first cut and at each return to the limit. A node does not see the refusals that hosts get, so it learns only from its own.

Two things do not count as throttling. One is a stray refusal, since every store has some. The other is the same object refused again, since a store may answer 503 for one that it has lost, and the scrub must be able to blame it.
The scrub blames no layer while the budget delays it or the store throttles.

Latency cuts the rate only when it has tripled and is over a second. An absolute threshold would keep a store that is always slow at the least rate for ever.

## Probes

A throttled or late probe is repeated, and after a few seconds the seal fails with no verdict. A probe that fails otherwise, as in a full bucket, still leads to a download.
With growing pauses, the slowest tenth of checkpoints took 4 s when 85% of probes were refused, because all of a node's seals share one probe. The pause is therefore a fixed 100 ms, which is fewer probes than a busy node sends anyway.
That tenth then took 1.5 s. It is a cost for tiny layers, whose download was quicker than seven tries: their median rose from 0.2 s to 0.6 s, and there are 6.9 probes for each in place of 3.8.

One refusal of the right ETag once stopped shards for 2.5 s. Its cause was never found. Such a refusal endangers nothing, so it now counts only if it comes four times in a row.
A write that succeeds against its condition still counts at once. It is proof, and a MinIO with several pools gives it only in one race of four.

## Time limits

A limit is twice the median of the last nine replies for each request in a row, and never less than it was. Requests that time out are not counted.
Counting them would lengthen the limits during an outage, and one request that hangs would then keep a shard down after the store is back.
The marker's poll keeps its fixed 4 s, so a node whose own way to the store has become that slow still hands its shards over. The lease is unchanged.

## A checkpoint on a slow store

Six sandboxes took checkpoints of 16 KiB for 30 s, on three nodes. Each cell is the median of one run, in seconds. The aim was five requests' time.

| Each request takes | 0.3 | With the budget and repeated probes | With the three changes below too | The aim |
|---|--:|--:|--:|--:|
| 1.1 s | 10.8 | 4.4 | 4.0 | 5.5 |
| 2 s | 27.1 | 12.0 | 8.0 | 10 |
| 3 s | None ended in 45 s | 27.8, and 5 of 9 did not end | **29.6,** and 1 of 9 did not end | 15 |

The last column but one also has the router's change, by which a slow call is no longer restarted. The three changes were not measured apart. On nine nodes, the medians were 4.2 and 8.2 s, and the slowest at 2 s took 11.4 s.

- **Hedgers follow the bucket's latency.** Each had learnt it from its own repeats, so a seal sent nine HEADs from each node, and a head was written three times.
- **Witnesses and comparisons get twice the latency for each request.** At 1.5 s and more, a peer had lost its vote while it was still looking, which also weakened I15.
- **A late poll of the question writes the head with no read.** On a slow store every poll is late, and each had started a round, so every answer queued behind a read and a write.

### What stands in the way at 3 s

The lease lasts 2.5 s from when a head was prepared. Up to that latency, a leader has its lease for a moment after each write, and the agent's two reads after a publish are answered at once.
Beyond it, the lease has always ended before the write returns, and every call waits for the write that is under way and then for its own. A trace shows 1.5 requests for the add, 1 for the upload, 1 for the seal, 2 for the publish, and 2 for each read.
The agent allowed those reads 5 s, and then left them to the next checkpoint, which first repeated the publish. They now get as long as the publish took, up to 10 s.
In two runs after that, all twelve checkpoints ended, with medians of 32.4 and 28.8 s. That is ten requests, and twice the aim.

Two designs would mend that. Neither has been modelled or built.

- **The head states the lease's term,** and each of the three kinds of claimer waits that long. A leader must then use the shorter term of its last head and of any that is in flight. A checkpoint would take three requests, and an idle shard could stop writing.
  But if the bucket is rolled back to a head with a short term, a claimer would not outwait the long lease. Today's fixed term is safe even then.
- **With no lease, a read is answered after a GET of the head that began after its decision,** beside the write that is under way. That changes no claimer. It would take seven requests, or six if the agent made its two reads at once.

### What mended it

Neither was built, and the lease is unchanged. [Increments](increments.md) let a call wait for its own write alone, and their stored chain is the same proof as a head that no claim has landed.
An [intent](checking-beside-the-log.md) needs no lease, because whoever deposes its leader finishes it too. Three things had kept both from a slow store.

- Increments followed only a head under 2 s old, which no head is there. The limit now has the time of four requests too. A claim takes five, after its 3 s.
- Every late poll asks for a head, and that stopped the increments until it had landed. Now only a failed increment does.
- All eight left within 80 ms, and then none for seconds. They are now spread over the time of a request.

Six sandboxes of one agent took checkpoints for 40 s, on three nodes. Each cell is the median of one run on a busy machine, in seconds; a second run at 3 s gave 15.2.

| Each request takes | Before | Now | The slowest | The aim |
|---|--:|--:|--:|--:|
| 1.1 s | 4.0 | 2.3 | 2.4 | 5.5 |
| 2 s | 8.0 | 4.1 | 10.4 | 10 |
| 3 s | 29.6 | **15.1** | 15.9 | 15 |

So a checkpoint takes two requests while the lease holds, and five beyond that. A lease that followed the store would bring 3 s to two requests as well, at the risk that is named above.

A later run gave 16.0 s for 18 checkpoints, on a busier machine. Its trace shows the five: the add, the upload, the publish, and the agent's two reads, each of which waits for an increment.
The reads cannot go side by side, since the second shows that the first one's proof is from a history that has the snapshot. If the publish's answer had that proof, a checkpoint would take three requests. That is not built.

A claimer now reads a head's increments too, so its time limit follows the store, and its wait for an objection reads the head alone. With every node killed, the cluster served again after 141 s at 3 s a request. That was not measured before.

## Versions

R2 names a version for each PUT. The client now writes and deletes an object of its own, and asks for that version. It accepts the store only if the setting is not on, the deletion leaves no marker, and the version is gone.
A 403 counts as versioning, because that is what Amazon answers a role that may not read versions. Overwriting the object was the first idea, but R2 allows a key one write a second, and it is deletion that matters.
The probes of conditions wait out a 429 for the same reason.

With versions in its replies, one write a second to a key and 100 ms for a request, the imitation passed `doctor`, and three nodes were founded on it in 30 s. Four sandboxes' checkpoints took 0.6 s at the median, and 2.2 s at worst.

The log's increments have since made that limit matter little. Six sandboxes took checkpoints for 30 s on three nodes, on a busy machine. Each row is one run.

| The imitation | A checkpoint's median | Its p99 | Writes of the log refused |
|---|--:|--:|--:|
| Amazon's latency | 121 ms | 399 ms | 0 of 318 |
| The same, with one write a second to a key | 122 ms | 210 ms | 3 of 343 |
| R2's latency of 200 ms, with that limit | 598 ms | 1,125 ms | 8 of 219 |
| The same again | 579 ms | 992 ms | 5 of 211 |

After the third run, `status` reported a problem, whose text was not recorded. It may have counted those refusals as throttling. After the fourth it reported none.
