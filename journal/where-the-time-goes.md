# Where the time goes

## The question for many machines

Nobody had run the shape that users run at full size: TLS, grants, keys, quotas, tickets, keep-last-3, and sandboxes that are forked and deleted all the time.
Which limit does release 0.3 meet first with 20,000 hosts and 2 billion layers, and at what rate? One machine cannot say. The three replicas take over 500 GB of memory,
and loopback hides what relays and sixty peers cost in packets.

The smallest cluster is that of [the earlier run](run-at-scale.md): sixty nodes, since a disk holds 100 million layers; thirty stores for the bases; and forty load machines,
since twenty were saturated at 60,000 references a second. Loading takes most of the time, so the same cluster is then upgraded in place, and measured again.

## The method

Sixty 8-core nodes had 60 shards, 2 billion layers, 20,000 hosts with their own certificates, 400,000 lasting holds and 20,000 sandboxes. Thirty 4-core stores delayed each request by 20 ms, and forty 4-core machines made the load.
The programs were those of e669cc45, with only the benchmark added. Each rate was measured once, for 25 s. The whole took 394 core-hours, of which 190 went on starting and loading.

```sh
tidemark-lab bench lay-out --production --dir c --shards 60 --node-at a:7401,… --store-at s:7400,…
tidemark-lab bench load --production --cluster cluster.json --authority-dir certs --layers 2000000000 --part 1/40
tidemark-lab bench sample --device DEVICE --pid PID --node https://a:7401 --echo-on :7399 --echo-to b:7399,… > a.samples
tidemark-lab bench --production --cluster cluster.json --authority-dir certs --holders 20000 --holds 400000 --keep-holders \
    --rate 8000 --then 20000,40000,80000 --warmup 30s --duration 25s --part 1/40 --start-at TIME --out 1.json
tidemark-lab bench merge --where --store-delay 20ms --samples '*.samples' *.json
```

**The machines were very noisy.** The median node lost 1.2 of its 8 cores to its host, and the worst 5.3. A UDP echo's p99 was 120 ms at the lowest rate, so no design could have kept a p99 of 50 ms here. Trust the counts more than the times.

## Release 0.3 at full size

It held no rate. No answer was wrong in 7.6 million measured requests. [All that the harness printed](runs/results/sixty-production-0.3.md) has the rest.

| Offered, a second | 8,000 | 20,000 | 40,000 | 80,000 |
|---|--:|--:|--:|--:|
| Served | All | 99% | 96% | **55%** |
| An echo, p50 and p99, ms | 5, 120 | 9, 196 | 16, 253 | 49, 729 |
| A hold, p50 and p99, ms | 29, 2,949 | 50, over 5,000 | 94, over 5,000 | 1,483, 7,373 |
| Its limit | 12 | 18 | 33 | 98 |
| A checkpoint, p50 and p99, ms | **1,352,** over 5,000 | 1,557, over 5,000 | 2,089, over 5,000 | Over 5,000 |
| Its add, upload and last call, p50 | 49, 29, **1,180** | 69, 32, 1,376 | 119, 34, 1,737 | Over 5,000; 119, 2,769 |
| Its limit | 74 | 93 | 139 | 334 |
| A fork and its open, p50, ms | 971 | 2,007 | 1,950 | Over 5,000 |
| Its limit | 37 | 47 | 70 | 167 |
| Reclamation's p99, s | 120 | 90 | 69 | 67 |
| A node's cores that compute: half of the nodes, 90%, the last | 2.6, 3.0, 3.4 | 3.1, 3.7, 4.1 | 3.7, 4.2, 4.5 | 5.0, 5.4, 5.8 |
| Of the median node's, in Tidemark | 1.5 | 1.8 | 2.3 | 3.5 |
| Stolen: half, 90%, the last | 1.2, 3.8, 5.3 | 1.7, 3.7, 5.0 | 1.4, 3.5, 4.9 | 0.8, 2.6, 4.9 |
| Idle, on the median node | 3.6 | 3.2 | 2.8 | 1.9 |
| Its disk is busy for | 30% | 25% | 18% | 6% |
| It sends, MB a second | 4.7 | 8.2 | 13 | 24 |
| The nodes' µs in Tidemark for a reference | 10,892 | 5,539 | 3,580 | 4,644 |
| Packets that they send for one | 81 | 46 | 32 | 47 |
| `GetTopology` calls for one | 6.2 | 5.2 | 4.0 | 1.5 |
| HEADs of beacons for one | **16.2** | 6.5 | 3.0 | 1.8 |
| A load machine's idle cores, of 4 | 2.1 | 1.6 | 1.1 | **0.2** |

**The limits** count the round trips that no design can avoid, at the median echo of that step. A commit is two echoes and a sync of 1 ms. A hold is one commit. A checkpoint is two, its upload and one more trip to the store.
A fork and its open are one commit and one trip. By CPU, the roofline of 70 µs for a reference would serve 80,000 a second on six of the 480 cores.

**The nodes mostly waited, and for each other.** Most of a node's time that does not compute in Tidemark goes to the network's tunnel, so the rest of "computing" is in effect sending.

1. **A checkpoint waits for its beacon.** At 8,000 a second the last call was 87% of a checkpoint. The stores got 130,000 HEADs of beacons a second, for 1,900 checkpoints: each beacon is written to 30 buckets, and looked for there by 30 nodes.
2. **Late calls make more calls.** Hosts sent four `GetTopology` for each pin. Every pin was answered twice, since almost all went through a relay. At 80,000 a publish was tried over twenty times.
3. **A fork waits for other shards' writes,** in `LookUpSource` (890 ms on average) and `PlaceSandbox`.
4. **Failures feed the load.** The benchmark replaces a sandbox after any miss, so forks were 517 a second where 220 are planned.

**Why the last were last.** The twenty nodes that lost most to their hosts (3.4 cores) took 106 ms for an add, and the twenty that lost least (0.3) took 45. Their publishes took the same, 1.44 and 1.42 s: a seal waits for half of all nodes, so the slow machines slow every one.
No node had much more work than the others. At 80,000 the load machines were full too, and 8 s late, so that column is partly their doing.

## The upgrade at full size

All nodes were told to stop at once, and had ended after 2 to 6 s. The first was ready 36 s after that order, half after 53 s, and 58 of 60 after 101 s. The last two, which had lost 4 to 5 cores to their hosts, were not ready after 120 s, and were by the next run.
When each shard first answered was not recorded. **So at this size the stop is not shown to last under a minute.** The time goes on loading 100 million rows into each node's memory.

## The first changes at full size: a collapse

Commit 2af474a3 had named shards, the one-call fork, the chair for beacons, fewer probes and the one door. On three nodes each had gained. On the same sixty, [it served less than 0.3](runs/results/sixty-production-2af474a3.md).
The cluster also carried what the first run had left: 400,000 more holds, and 20,000 silent holders.

| Offered, a second | 8,000 | 20,000 | 40,000 | 80,000 |
|---|--:|--:|--:|--:|
| Served | **68%** | 63% | 57% | 27% |
| A checkpoint's p50, ms | Over 5,000 | Over 5,000 | Over 5,000 | Over 5,000 |
| An echo, p50 and p99, ms | 8, 317 | 19, 485 | 54, 1,212 | 66, 1,483 |

In its first five seconds the stores got 294,000 HEADs and 11,500 PUTs of beacons a second, twice as many as under 0.3. The node that should have been the chair had no more `Witness` calls than any other.
On these machines a chair is often later than its patience. Each node then wrote beacons of its own, now several at a time and hedged, and that load made every later chair late. It starved the witnesses of the shards' records too.

The guess that had been wrong: a fallback that is as dear as the old design is no worse than the old design. It was dearer, since the old one was at least one at a time. No run on one machine had thirty buckets or a long tail.

## The question for sixty small machines

The chair has since been changed so that a late one multiplies no beacons. Does that end the collapse on a real network? It needs sixty witnesses and thirty buckets, but no large catalog and no high rate.
So the smallest cluster is sixty 2-core nodes, thirty 1-core stores and ten load machines, with a million layers and 2,000 hosts.

**It gave no answer, because the cluster was too small.** That cost 63 core-hours.

- The first bucket's store has 4 GB on one core, and ran out of memory as sixty nodes started. It was moved to a load machine.
- Commit b6587ef3 then served 59% of 2,000 references a second, and 42% of 8,000, by the load's own lines. The run was ended before it had judged its answers.
- At 2,000 the stores were full: on average 27 threads waited for their 33 cores, and most of their time went to the network's tunnel. They got 30,000 HEADs of beacons a second, and a `Witness` call took 1.2 s. So this neither shows nor rules out a collapse on larger stores.
- Release 0.3 was to be the control, and never served: another store ran out of memory as it started.
- While idle, the nodes sent 56,000 packets a second and made 4,400 requests to the stores. Each node asks each bucket, so the stores' size depends on the number of nodes, and not only on the rate.

**The collapse therefore counts as open.** The next try needs stores with four cores, as in the first run.

## One quiet machine

A 32-core machine that ran nothing else took three alternating runs each of 0.3 and dab88577. The store was 20 ms away. All was served and no answer was wrong, but no run held the rate, since each missed the limit for holds.

```sh
tidemark-lab bench --production --large-bucket=false --nodes N --shards N+1 --node-cores 0-11 \
    --layers 300000 --working-set 30000 --rate 8000 --warmup 10s --duration 12s
```

| Median, and range | 0.3, 3 nodes | Now | 0.3, 7 nodes | Now | Target |
|---|--:|--:|--:|--:|--:|
| A hold's p99, ms | 115 (109–118) | 64 (63–67) | 183 (154–209) | 75 (75–122) | 20 |
| An add's p99, ms | 39 (29–46) | 12 (12–13) | 167 (102–178) | 20 (18–43) | 20 |
| A checkpoint's p50, ms | 123 (118–128) | 99 (98–100) | 226 (212–228) | 102 (100–131) | 65 |
| Its p99 | 178 (159–185) | 131 (126–138) | 614 (428–618) | 138 (136–212) | |
| An open's p50, ms | 57 (54–58) | 50 (49–50) | 76 (68–80) | 49 (49–68) | |
| A fork and its open, p50, ms | 210 (199–218) | 54 (54–55) | 283 (266–293) | 59 (58–88) | 60 |
| Reclamation's p99, s | 13.7 (13.7–15.5) | 7.5 (7.4–7.5) | 12.2 (12.1–13.2) | 7.5 (6.2–11.5) | |
| The nodes' µs for a reference | 1,120 (1,045–1,132) | 688 (667–716) | 1,309 (1,304–1,333) | 1,156 (1,152–1,158) | 320 |
| `GetTopology` calls for one | 0.52–0.54 | 0 | 0.81–0.85 | 0.001–0.003 | |

A hold's p99 is that of opens, which wait for one write of the log. A checkpoint is four trips to the store, where the limit has two. Seven nodes cost 1.7 times the CPU of three, but they have twice the shards too.
In the last of the new runs the machine's cores waited 72 s for their host, and that run has most of the ranges' upper ends.

## The question for sixty machines with larger stores

Does be214747 still collapse with sixty witnesses and many buckets, and what do its seals and opens wait for? One machine has neither the cores for sixty busy nodes nor a long tail.
The smallest cluster is sixty 4-core nodes with 20 shards, twenty 4-core stores and twenty load machines, with 20,000 hosts and a small catalog.

### Sixty machines with larger stores

It did not collapse. But these machines were quiet: an echo took 2 ms, and 20 to 26 at the p99. So this does not show that the earlier machines would now be served. It cost 117 core-hours, of which half went on two false starts.
In the third column each node and store was stopped for up to 300 ms, about every 1.5 s. Each column is one run of 20 s, with no wrong answer. [The harness's reports](runs/results/sixty-small-be214747.md) have the rest.

| | be214747, 8,000 a second | With records written in parallel | be214747, with stops | In parallel, 20,000 a second |
|---|--:|--:|--:|--:|
| Served | All | All | All, with 30 misses | 99% |
| A hold, p50 and p99, ms | 14, 516 | 14, 140 | 19, 2,228 | 21, 350 |
| A checkpoint | 424, 1,090 | 215, 518 | 2,130, 3,768 | 299, 1,843 |
| An open | 70, 692 | 65, 301 | 1,040, 3,326 | 81, 512 |
| Reclamation's p99, s | 43 | 19 | 58 | 43 |
| Packets that the nodes send for a reference | | 31 | | 18 |

- **Each shard's log stood still for about half of the time.** Once a second its leader wrote its ownership record to twenty buckets, one after another, and no head meanwhile. Writing those at once halved a checkpoint's time. With thirty buckets this was probably much of what 0.3's forks waited for too.
- Whatever waits for all buckets nearly always waits for a stopped one. That is why stops for a tenth of the time cost five to fifteen times the median.
- The next two walls are single nodes. [The chair](the-committees-chair.md#several-chairs) sent four times the median node's packets, and the leader of shard 0 eleven times its bytes.
- A node that leads nothing took 0.65 cores at 8,000 a second. The largest parts are its write-ahead log, relaying, and watching twenty buckets.
- Founding the twenty shards took 12 s. The first false start was probably a load that did not wait for that.

## The question for the full rate

With increments, early holds, several chairs and bounded retries, what is the first wall on the way to 80,000 references a second? That needs the full sixty 8-core nodes, twenty 8-core stores and 24 load machines, but still no large catalog.

### The first walls at the full rate

This was main with those changes, at 5c6ec30e, in one run of 20 s for each rate. It cost 113 core-hours. No answer was wrong. [The report](runs/results/sixty-5c6ec30e.md) has the rest.

| Offered, a second | 20,000 | 40,000 | 80,000 |
|---|--:|--:|--:|
| Served | All | All | **65%** |
| An echo, p50 and p99, ms | 3, 59 | 3, 29 | 5, 58 |
| A hold | 17, 283 | 24, 121 | 95, over 5,000 |
| A checkpoint | 206, 872 | 215, 881 | 2,638, over 5,000 |
| A fork and its open | 82, 737 | 103, 449 | 1,020, over 5,000 |
| A node's cores that compute: half, 90%, the last | 1.5, 2.3, 2.8 | 1.7, 3.0, 3.5 | 2.3, 4.3, 5.7 |
| Stolen: half, 90%, the last | 0.7, 3.1, 4.2 | 0.6, 2.0, 4.1 | 0.7, 2.5, 3.5 |
| The nodes' µs in Tidemark for a reference | 2,555 | 1,673 | 1,909 |
| Packets that they send for one | 18 | 13 | 21 |

At 80,000 the median node was half idle. Six nodes held the others up.

1. [The four chairs](the-committees-chair.md#one-slow-chair), whose seals fell behind within a second of the step.
2. The leaders of the two shards with the most popular templates. They answered 6,000 and 4,700 pins a second at 40,000, and fell behind at about 12,000.
3. Lateness then made work for those same two. Once calls were 2 s late, `LookUpHold` rose from nothing to 8,000 a second, and `ConfirmLosses` to 1,800. Retries doubled the pins and quintupled the adds.

## The question after those walls

With hot snapshots spread and late chairs replaced, does the same cluster serve 80,000 a second, and what does the silent loss of a leader's machine cost at 40,000?

### Eighty thousand, for twenty seconds

This was 2828b18a on a new cluster of the same shape, with 2 million layers. The steps followed one another, each measured once for 20 s. In the second, the leader of shard 5 was frozen for good, so the last two had 59 nodes.
No answer was wrong. It cost 117 core-hours. [The report](runs/results/sixty-2828b18a.md) has the rest.

| Offered, a second | 40,000 | 40,000, with the loss | 60,000 | 80,000 | The limit at 80,000 |
|---|--:|--:|--:|--:|--:|
| Served | All | All, with 4 misses | All | **97%** | |
| An echo, p50 and p99, ms | 3, 20 | 3, 18 | 3, 31 | 5, 46 | |
| A hold | 22, 92 | 22, 129 | 30, 210 | 48, over 5,000 | 10 |
| A checkpoint | 200, 1,655 | 183, 389 | 208, 676 | 342, 2,277 | 69 |
| A fork and its open | 96, 356 | 95, 514 | 122, 643 | 183, 4,981 | 35 |
| Reclamation's p99, s | 36 | 52 | 66 | 49 | |
| A node's cores that compute: half, 90%, the last | 1.9, 3.5, 4.1 | 1.9, 3.5, 4.4 | 2.2, 4.0, 4.6 | 2.4, 4.3, 4.8 | |
| Stolen | 0.2, 0.9, 4.1 | 0.1, 1.0, 2.1 | 0.1, 0.7, 2.1 | 0.1, 0.9, 3.4 | |
| Idle, on the median node | 5.4 | 5.4 | 5.3 | 4.9 | |
| The nodes' µs in Tidemark for a reference | 1,923 | 1,939 | 1,497 | 1,269 | 70 |
| Packets that they send for one | 13 | 13 | 12 | 11 | |
| `GetTopology` calls for one | 0.02 | 0.02 | 0.02 | 0.04 | |

**No rate was held,** since a hold's p99 never came under 50 ms, and an echo's p99 does not explain that. A hold at 40,000 takes eight echoes' time where its two hops and one commit need three. What else it waits for was not traced.

- All of 80,000 was served for twenty seconds, with a hold's p99 of 216 and 328 ms. Then the machine of shard 9 lost two cores to its host, and that shard fell behind until the end.
- **That shard is the wall.** It has the most popular templates, and even with their pins spread it answered 8,000 pins, 9,400 releases and 4,900 `LookUpSource` a second. The average shard grants 3,000 pins.
- The loss cost the slowest pins 3 s.
- A late chair was replaced within two seconds, where one had held everybody up for eight. One that is only two to five times slower than the others stays.
- The forty nodes that lead nothing take about a core each, which is over a third of the CPU for a reference.

This catalog is a thousandth of the target's, and the steps are a thirtieth of its ten minutes. These machines were also much quieter than those of 0.3's run, so the two runs are no pair.

## One quiet machine, after increments and intents

A 32-core machine that ran nothing else took three alternating runs each of be214747 (old) and d8063ede (new), in three shapes.

```sh
tidemark-lab bench --production --large-bucket=false --layers 100000 --working-set 15000 --rate 8000 \
    --warmup 6s --duration 8s --node-cores 0-11 --shards 4 --nodes 3  # or --nodes 7, or --nodes 3 --store-like s3
```

| Median, and range | Old, 3 nodes | New | Old, 7 nodes | New | Old, like S3 | New | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| A hold's p99, ms | 63 (63–66) | 38 (16–59) | 89 (68–110) | 19 (19–68) | 159 (156–169) | 22 (20–27) | 20 |
| An open's hold, p99, ms | | 59 (23–65) | | 27 (26–85) | | 24 (23–31) | 20 |
| An add's p99, ms | 12 (12–18) | 35 (12–45) | 29 (17–42) | 15 (14–52) | 13 (12–19) | 14 (13–19) | 20 |
| A checkpoint's p50, ms | 100 (99–101) | 70 (67–73) | 108 (103–121) | 68 (67–70) | 186 (184–191) | 85 (85–87) | 65 |
| Its p99 | 130 (127–141) | 136 (78–155) | 174 (137–221) | 83 (81–187) | 352 (330–356) | 220 (187–245) | |
| A fork and its open, p50, ms | 54 (54–55) | 50 (46–53) | 61 (57–71) | 48 (47–51) | 127 (123–128) | 55 (54–56) | 60 |
| The nodes' µs for a reference | 720 (716–735) | 771 (726–787) | 995 (987–999) | 969 (915–976) | 652 (639–686) | 758 (681–758) | 320 |
| Runs that held the rate | 0 | 2 | 0 | 2 | 0 | 2 | 3 |

- Holding the rate allows a p99 of 50 ms, not 20. Every old run missed that for holds. The new misses were a hold's p99 of 59 ms (3 nodes), a hold's of 68 with an add's of 52 (7 nodes), and a backlog that grew by 1.3 s of work (like S3).
- The new harness times an open's hold to its early hold, and the old one to the open's answer.
- With three nodes the medians of an add's p99, a checkpoint's p99 and the CPU got worse, and so did the CPU with the store like S3. No run met the target for an open's hold, a checkpoint or the CPU.
- Four of the six runs lost much CPU to the host: the cores waited 8, 88 and 49 s in the old runs, and 3, 83 and 50 s in the new. These are totals over the three shapes, so they do not show which shape was hit. In the first new run all shapes held the rate, with a hold's p99 of 16, 19 and 22 ms.

## The question for a fifth of the full size

What does a node with 100 million layers spend its start on, and what do marks, checkpoints and bases of that size cost beside the load? One machine has the memory for only three such nodes, and its disk and cores are not theirs.
A fifth of the target gives each node the same rows and the same rate: twelve nodes, 400 million layers and 16,000 references a second. It also rehearses the full run, which can be afforded only once.

### A fifth of the full size

This was 35121ff1 on twelve 8-core nodes with twelve shards, six 4-core stores and five load machines. It ran once, for 60 s, and cost 30 core-hours. All was served and no answer was wrong. [The report](runs/results/twelve-35121ff1.md) has the rest.

| At 16,000 a second | p50, ms | p99 | The limit |
|---|--:|--:|--:|
| An echo | 3.7 | 54 | |
| An add | 19 | 64 | 8 |
| A hold | 19 | 70 | 8 |
| A checkpoint's last call | 139 | 741 | 32 |

- The large catalog costs little under load. A reference took 1,425 µs, of which checkpoints of the rows were 4%. The profile is flat, with a fifth in system calls.
- An add has no hot shard and no store to wait for, and still takes five echoes' time. So the waits grow with the round trip, which one machine hides.
- All nodes were then restarted at once. They were ready after 31 to 57 s, and `status` was well after 72. Nearly all of that was [loading and replaying](starting-on-all-cores.md), on three of each node's eight cores.

## The question before the ten minutes

With leases on popular snapshots, keep-last on each shard and several commits in flight, do sixty nodes with sixty shards serve 80,000 a second, and what is the next wall? None of those changes has met a real network.
The full catalog and ten minutes cost three times as much, so this run has 20 million layers and lasts a minute and a half.

### A second collapse

This was 31d0ab37 on sixty 8-core nodes with sixty shards, 28 five-core stores and 24 load machines. It began at 80,000 a second, and cost 114 core-hours. **It served about 73%,** by the one load machine whose lines were read.
The load's workers had not ended 80 s after it stopped, and the cluster was given back without their results. So its answers were not judged, and only [the machines' counters](runs/results/sixty-31d0ab37.md) remain.

| Seconds into the load | 2 to 14 | 18 | 26 | 40 to 55 |
|---|--:|--:|--:|--:|
| An echo, p50, ms | 13 to 17 | 23 | 56 | 50 |
| Packets that the median node sends, thousands a second | 18 | 22 | 35 | 34 |
| Its idle cores | 3.6 | 3.5 | 3.0 | 3.2 |
| `Witness` calls, thousands a second | 16 to 21 | 36 | 59 | 187 |
| HEADs of layers, thousands a second | 100 | 226 | 468 | |
| `Publish` calls, of which callers need 40 thousand | 28 to 53 | 47 | 157 | 80 |

- **The limit is packets, and not cores.** Sixty shards send 13.6 for a reference, where twenty sent 11. That alone made an echo take 14 ms.
- All four chairs were machines that lost about three cores to their hosts. They answered in 0.15 to 4 s, where quiet nodes took 45 ms, and they stayed chairs. So a publish took half a second or more from the start.
- Then late calls made more calls. The HEADs of layers rose first, the witnesses' calls with them, and the publishes' repeats next. It did not recover.

These machines were noisier than the last: the median node lost 0.8 cores, and not 0.1. So the run does not show that the new code is worse than 2828b18a.
My wrong guess was that the first collapse's cause was gone once a late chair multiplied no beacons. Its other fallbacks still grew with lateness.

## The question for ten minutes at full size

With a ceiling on witnesses' questions and cheaper retries, do sixty nodes serve 80,000 a second for ten minutes, with 2 billion layers and the loss of a machine? How long does a restart of all take there?
Forty shards send fewer packets than sixty, and are the fewest whose replicas fit these disks evenly. Twenty buckets are the fewest that hold their bases.

### Ten minutes at full size

This was e36cb8c3 on sixty 8-core nodes with forty shards and 2 billion layers, twenty 6-core stores and 24 load machines, with 20,000 hosts. It ran once, and cost 328 core-hours.
Half way, the machine that led shard 37 was cut off for good. [The report](runs/results/sixty-e36cb8c3.md) has each ten seconds.

**It served 97.6% of 80,000 a second, and did not collapse. It did not hold the rate.** No answer was wrong in 114 million requests, and 1.1% were misses. Release 0.3 had served 55% for 25 s, on noisier machines.

| | p50, ms | p99 | The limit | In the best ten seconds, p99 |
|---|--:|--:|--:|--:|
| An echo | 8 | 109 | | |
| A hold | 43 | **475** | 17 | 133 |
| An add | 45 | Over 5,000 | 17 | 121 |
| A checkpoint | 346 | Over 5,000 | 91 | 1,360, for all publishes |
| Its upload | 31 | 2,245 | 28 | |
| A fork and its open | 148 | 4,227 | 45 | |
| Reclamation, s | 20 | 36 | | 27 |

| A node | Half | 90% | The last |
|---|--:|--:|--:|
| Cores that compute, with the network's tunnel | 3.8 | 4.0 | 4.6 |
| Stolen | 0.4 | 1.0 | 3.5 |
| Waiting for the disk | 0.1 | 0.1 | 0.2 |
| Idle | 3.7 | 4.6 | 5.8 |
| Packets sent, thousands a second | 18.7 | 20.5 | 21.5 |

A reference cost 1,518 µs and 13.6 packets, against targets of 400 and 6. Only 13,700 of the 20,000 publishes a second were checkpoints. The benchmark makes a plain one when no sandbox is idle.

**The nodes mostly waited for the network.** At this packet rate an echo's p99 is twice the 50 ms that a hold may take, so these machines cannot show that target. But we send twice the packets that we aim at.

**Why the last were last.** The misses came in episodes. In each of the nine that I looked at, one or two stores' machines had 16,000 to 36,000 packets a second to send, and in all but one they had lost 1.5 to 3 cores. Their echo's p50 was 50 to 900 ms.
In the four good stretches that I looked at, none was over 45 ms. A late store delays its uploads and its chair's rounds. Waiting publishes then probably fill their shards' limits, which refuse adds. Each episode ended by itself.

- **Beacons were 0.7 HEADs for a reference,** a quarter of the stores' requests, and up to 134,000 a second. The previous run had 35,000 before it collapsed. Five or more nodes acted as chairs where four should, so leaders seem to disagree about them. That is the first thing to cut.
- The ceiling on witnesses held: their calls were 13,000 to 24,000 a second in the two minutes that I listed, where the collapse had 187,000.
- The shard had a new leader within about a second of the cut. That fell into an episode of a store, so its cost to callers cannot be told apart.
- **The lost replica was never rebuilt.** Three replacements in turn got no rows, and the first two were dropped after two minutes each. Most likely their disks had no room: seven other nodes already had none for a checkpoint. A refusal is not logged, and `status` was not read then.
- One load machine lost up to five cores, and the load was up to 1.1 s late at the p99. That is in the times of holds.

All nodes were then restarted at once, which [took 20 to 48 s](starting-on-all-cores.md#what-it-gave).

## One quiet machine, after leases and commits in flight

A 32-core machine that ran nothing else took three alternating runs each of 35121ff1 (old) and 9ccb8cd9 (new), with [the same command](#one-quiet-machine-after-increments-and-intents). The third shape has `--rate 16000 --node-cores 0-7`.
All was served, with no miss and no wrong answer.

| Median, and range | Old, 3 nodes | New | Old, 7 nodes | New | Old, 16,000 on 8 cores | New | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| A hold's p99, ms | 21 (16–23) | 15 (14–17) | 21 (17–29) | 17 (16–18) | 103 (89–252) | 59 (53–73) | 20 |
| An open's hold, p99 | 25 (23–27) | 24 (23–27) | 31 (24–31) | 25 (25–25) | 109 (97–177) | 68 (55–75) | 20 |
| An add's p99 | 18 (13–20) | 13 (12–15) | 18 (15–23) | 14 (13–15) | 87 (74–185) | 55 (51–71) | 20 |
| A checkpoint's p50 | 67 (67–69) | 67 (66–68) | 69 (67–70) | 67 (67–68) | 107 (104–122) | 90 (84–93) | 65 |
| A fork and its open, p50 | 47 (46–48) | 44 (43–46) | 49 (47–49) | 44 (44–45) | 84 (81–97) | 58 (54–60) | 60 |
| The nodes' µs for a reference | 668 (662–821) | 667 (582–676) | 1,030 (919–1,039) | 881 (855–889) | 463 (462–467) | 444 (427–444) | 320 |
| Runs that held the rate | 3 | 3 | 3 | 3 | 0 | 0 | 3 |

Seven nodes take 1.32 times the CPU of three, where they took 1.54. Eight cores do not hold 16,000 a second, and the target is 25,000: a reference would have to cost a third less.
The new code's keep-last runs every ten seconds and the old one's every second, so eight seconds of measuring see less of its work. That flatters its CPU.
