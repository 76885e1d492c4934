# The benchmarks of earlier commits

This was the evidence up to a8be79c, before the Raft library was replaced. [The benchmarks](../docs/evidence/benchmarks.md) have the present results.

[workload.md](../lab/bench/README.md) says what is sent, and what it means for a rate to be **held**. Every run
went through the public API, with three replicas and real syncs, and none reported a violation. All but
100,033 of each catalog's rows were filler. `make bench` repeats the one-machine runs. [vm-benchmark.md](runs/vm.md) has the times of resuming and checkpointing a VM.

The machines were virtual, on shared hosts with AMD EPYC processors whose speed differs by up to two
times. Between separate machines, traffic went through tunnels that use the machines' own cores. Hosts also took time from some machines, up to a third. All runs are from 2027-01-04. [results/runs.jsonl](runs/results/runs.jsonl) has the raw lines.

## Against the targets

| | Must reach | Aim | Measured | Commit | |
|---|---|---|---|---|---|
| One 32-core machine, 20 million layers, 8,000/s for 10 min | p99 under 50 ms in every 10 s | p99 under 10 ms | pins 7.6 ms, adds 10.4; worst 10 s, 16 and 18 | 7aed4f9 | met; aim met for pins only |
| Its capacity | | 25,000/s | 16,341, 18,412 and 12,463, in 12 s steps; the baseline held 8,081, 4,961 and 7,330. Another machine held 20,079 in 30 s steps, and 23,500 at 93f037f, once each | 7aed4f9 | aim **missed** |
| 12 machines, 200 million rows, memory half the data | 8,000/s for 30 min, through a mark and a failover | | p99 14 ms (pins), 18 ms (adds) | ba31c75 | met |
| The same, with 20,000 holders and 400,000 holds, 95% pins | | 80,000/s | held for 70 s, once: p99 17 ms (pins), 25 ms (adds) | d009461 | aim met, in a short run |
| Capacity on 12 machines against 3 | 3 times | 3.6 | 3.4 times: 52,000/s against a mean of 15,125 | 12c5768 | met, once; aim missed |
| A machine killed, frozen or cut off, at 50,000/s | its shards stall under 3 s | under 1 s | 1.1, 1.5 and 0.8 s; other shards under 0.3 s | cc98723 | met; aim missed |
| The leader of the hottest shard killed, at 50,000/s | the same | | a new leader within 1 s, but **the slowest pin took 4.3 s** | d009461 | **missed**; d952e31 is meant to mend it, and was timed on one machine only |
| The rebuild after that | p99 under 50 ms | | 21 ms in the worst 10 s | d009461 | met, at 62% of the highest rate held |
| A machine killed at 83% of capacity, with one shard on each | both of those | | the node that took over was overloaded for good | 12c5768 | **missed** |
| The collector on against off | p99 within 1.5 times | 1.1 | 1.06 times; at 93f037f, 1.07; at ba31c75, 1.12 and 1.31; at 503ccc3, 1.05, 1.35 and 1.53 | 7aed4f9 | met; aim met in the last two pairs |
| Last reference until bytes gone | p99 under 60 s | 5 s | 0.3 s; 0.5 s for 60-deep chains | 7aed4f9 | met |
| A purge of a million real layers, under load | 5,600/s | 20,000/s | 12,946/s on one machine, with p99 at 20 ms; 37,335/s on twelve | 7aed4f9; 503ccc3 | met; aim met on twelve only |
| A full mark of 200 million rows, under load | 10 min | 2 min | 76 s | ba31c75 | met |
| 5,000 pins of one snapshot in a second | p99 under 50 ms | | 7 ms | 7aed4f9 | met |
| Disk for a layer on a replica | 400 B | 150 B | 148 B of rows; 194 B with the logs | baf74d1 | met |
| A node's memory | bounded by a setting (4 GiB) | | 2.1 GB with `cache_mib = 1024` | ba31c75 | met |
| Capacity against plain PostgreSQL | | 5 times | 2.1 times | 16b66de | aim **missed** |

The code now is 7aed4f9, but for some tidying that was not timed. It differs from 93f037f mostly in what follows a forced start or a restore. Since cc98723 and ba31c75, which differ by one allocator setting, it has changed in where children are forwarded, how replicas are rebuilt, how
leaders are balanced and how the SDK retries. The half-hour and 75-minute runs have not been repeated since.

## The baseline

The baseline is the commit `294d02c`. On one 8-core machine,
`tidemark-lab bench --rate 1000 --layers 1000000 --duration 2m` held: 997 references a second, pins at
1.8 ms with a p99 of 5.6 ms (7.3 ms in the worst 10 s), adds at a p99 of 7.1 ms, publishes at 15 ms,
reclamation at 0.26 s, and no misses.

## One machine

`make bench` ran whole at 93f037f and at 7aed4f9, once each, in 30 minutes. One 32-core machine with one disk ran everything, on 20 million layers.
Every rate was held, with no miss. The baseline was not run on this machine, which is quicker than those of the comparison.

| p99 in ms, of pins and of adds | 93f037f | 7aed4f9 | At 7aed4f9 |
|---|--:|--:|---|
| The search, in 30 s steps | 43, 46 at 23,500/s | 38, 45 at 20,079/s | 21,083/s was not held |
| 8,000/s for 10 min | 7.6, 10.1 | 7.6, 10.4 | 12 million requests and 52 full marks |
| 8,000/s for 1 min, collector off | 7.1, 9.9 | 6.0, 8.6 | |
| The same, on | 7.6, 9.9 | 6.4, 8.7 | |
| 100 chains of 60, at 4,000/s | 4.7, 6.1 | 4.8, 6.8 | gone in 0.51 s (p99) |
| 5,000 pins in a second, at 4,000/s | 5.5, 6.3 | 5.4, 6.0 | those pins' p99 was 6.7 ms |
| A purge of a million, at 4,000/s | 23, 27 | 17, 20 | 77 s, against 95; other garbage waited 11.5 s (p99) |

The later search ended 15% lower. The two commits were not timed alternately, and one commit's searches differ by more than that, so it is not known whether the code is the cause.

An earlier run, at cc98723:

```sh
tidemark-lab bench --layers 20000000 --rate 8000 --duration 10m
```

The rate was held, with no miss in 12 million requests, and the slowest pin took 44 ms. The nodes used 8.5 cores, the store 3.3
and the generator 4.3. The worst windows grew from 10 to 16 ms over the run. At 3d01c91 the same run had a p99 of 44 to 70 ms from
its start, on a busy machine, and was not finished. Most of that was the [local store](local-store.md).

[results/one-machine.md](runs/one-machine.md) has the alternating runs against the baseline, with their costs, and the collector on and off.
Two earlier comparisons had ranges that overlapped: 5,157, 7,619 and 6,269 a second for the baseline against 5,442, 8,485 and 12,674 for
4f3ef63, and the one in [journal/trunk.md](trunk.md).

## 200 million rows

Twelve 8-core nodes with 24 shards, and four stores. Each node had 7 GB of rows and 2 GB of logs, and a control group held its
memory, page cache included, to 3.5 GiB.

```sh
tidemark-lab bench load --cluster c.json --layers 200000000                  # 93 s
tidemark-lab bench --cluster c.json --rate 8000 --duration 30m --series series.jsonl
```

At ba31c75 the rate was held: 36 million requests, a p99 of 14.1 ms for pins and 17.9 ms for adds, and 581 full marks of a shard. The run began
on the cluster that the failed try below had left, so replicas were being rebuilt and moved for its first twelve minutes. Then a node was killed for good, one was frozen and one
cut off; the slowest pins took 0.47, 0.59 and 0.55 s. Three of the 180 windows had a p99 over 50 ms (the worst 98), all in the first four minutes. So were the 427 misses; those that were
logged were uploads that a store did not answer in time. In about a dozen other seconds some pin took 0.25 to 1 s, with no fault behind it; some fell among the moves, and **none is explained**.

![Pin latency in each second of the 30 minutes](runs/results/200-million.svg)

**The try before it failed.** At cc98723 the nodes' memory crept up to the limit, four were killed, and a shard that had lost two replicas stopped
the run after ten minutes. [The cause](compaction.md#memory-is-not-what-the-setting-says) was the C allocator. Everything came back when
the nodes were restarted. At 503ccc3 the run was held, with a p99 of 10 ms for pins and 16 ms for adds, so **latency at this rate is worse now**. The machines
differed, and busy shards now [wait between commits](log-sync.md#fewer-commits-and-fewer-packets); the two were not told apart.

### Towards 80,000 a second

With `--pin-share 0.95 --holders 20000 --holds 400000`, from five generators, for 40 s at each rate.

| Commit | Rate | Result |
|---|--:|---|
| 503ccc3 | 40,000 | Held, on ten nodes. At 60,000 they ran out of memory. |
| baf74d1 | 60,000 | All served, at a p99 of 165 ms. Hosts were starving four of the machines. At 80,000, 91% were served. |
| cc98723 | 60,000 | **Held**, with those four replaced. p99 33 ms for pins and 43 ms for adds. |
| cc98723 | 80,000 | 78,174 a second served, median 15 ms. Three shards fell seconds behind, and 1% of requests missed. |
| d009461 | 80,000 | 76,265 served, on eleven nodes. One of three stores was starved by its host, and the generators fell behind. |
| d009461 | 80,000 | **Held** for 70 s, with six stores and six generators, on a catalog loaded afresh. p99 17 ms for pins and 25 ms for adds, and no miss in 12 million requests. The nodes' machines used 3.9 to 4.6 of their 8 cores. |

The last two ran on other machines than the rest, so they do not say how much the code gained. Seventy seconds show no expiry of tokens, and little compaction.
[journal/slow-machines.md](slow-machines.md) has the profile at cc98723, and a remedy that failed.

### Faults at 50,000 a second

The same cluster and load, at cc98723, for four minutes. That is five sixths of the highest rate held.

![Pin latency through three faults and a rebuild](runs/results/faults.svg)

| | Slowest pin on its shards | On any other |
|---|--:|--:|
| Frozen for 15 s | 1.5 s | 0.2 s |
| Cut off for 15 s | 0.8 s | 0.3 s |
| Killed | 1.1 s | 0.2 s |
| Its six replicas rebuilt | over 5 s on one shard, for 23 s | 0.6 s |

Between the faults, a window's p99 was 32 to 86 ms, so the run as a whole was **not held**. No promise of safety broke.

At d009461, on the machines that held 80,000, the leader of the hottest shard was killed, with `replace_after = "20s"`. The three minutes as a whole were **held**, with no miss and a p99 of 17 ms for pins and 24 ms for adds.

![Pin latency through a kill and six rebuilds](runs/results/rebuild.svg)

| | |
|---|---|
| The failover | New leaders within 1 s. The slowest pin took 0.7 s on one of its shards, and 4.3 s on the hottest ([why](failover.md#the-queue-after-a-failover)). Shards on the heir's node had pins of 0.16 s. |
| Seven seconds later | A node that had just been given a shard stood still for 0.6 s. That is not explained. |
| Six rebuilds, 62 s | p99 14 to 21 ms in each 10 s. One second had 700 ms, which only one generator of five saw. |

**Leave a node room for one more shard.** With one shard on each of twelve 4-core machines, at 43,000 of their 52,000 a second (12c5768), a kill left one node with two. Both were
over 5 s until the load ended, and 3% of all requests missed ([journal](rebuilds.md#on-separate-machines)).

## 75 minutes with the default token window

Commit 386d2bd, three 8-core nodes, three stores, 20 million layers, 8,000 a second. **Held**: 91 million requests, 9 misses (uploads that
timed out), a p99 of 15.5 ms for pins and 20.4 ms for adds, and nodes at 2.3 GB. Tokens began to expire at 60 minutes. Of 450 windows of 10 s, 13
had a p99 over 50 ms, the worst 881 ms. The nodes logged nothing and every shard had a pin of about a second, which points at a machine or the network; **they are
not explained**. A first try, at 764385d with one store, filled that store's disk after 62 minutes.

## More machines

Commit 12c5768, 20 million layers. The same twelve 4-core machines ran as one cluster of twelve, then four of three, then two of six, with a shard for each machine, and
two stores (in memory) and two generators for every three. Each rate was tried once, for 30 s.

```sh
tidemark-lab bench --cluster c.json --rate 52000 --warmup 10s --duration 30s --part 1/8 --start-at TIME --out 1.json
```

| Catalog machines | Highest rate held | The next, not held | At cc98723 | At 503ccc3 |
|--:|--:|--:|--:|--:|
| 3 | 17,000, 17,000, 12,500, 14,000 | 1,500 more | 12,500, 11,000, 12,500, 14,000 | 10,000 |
| 6 | none found | 26,000, the lowest tried | 20,000, 20,000 | 17,000 |
| 12 | 52,000 | 57,000 | 35,000 | 25,000 |

![Capacity against machines](runs/results/machines.svg)
![Latency against rate](runs/results/rates.svg)

Twelve held **3.4 times** the mean of three, and 3.06 times the quickest three. Take it as about three, and no more exactly:

- A first ladder on twelve held 47,000 (3.1 times) and not 52,000. Three of its generators ran late, so they changed places with stores.
- Generators also ran late when the two quickest groups of three failed. If those could hold 20,000, the ratio is 3.1.
- The sizes ran one after another, and not alternately. Six did not hold half of what twelve had held ten minutes before, so the machines may have slowed meanwhile, which would flatter the ratio.
- The first group of three and of six were judged from each generator's own figures, because their histograms were lost.
- The earlier columns are from other machines, with half the stores and generators. [journal/forwarding.md](forwarding.md) has what changed in the code.

## Events under load

Commit 503ccc3, on 4-core machines, at 8,000 references a second: `tidemark-lab bench purge --count 1000000` on
12 machines, and `stampede` (three times) and `deep` on 6.

The collector was turned on and off on single 8-core machines, at 3,000 a second for 30 s. Pin p99 in ms, in
the order run:

| Layers | | | |
|---|---|---|---|
| 1 million | on 11.1 | off 10.6 | on 14.5 |
| 1 million | off 7.3 | on 11.1 | off 7.4 |
| 20 million | on 11.3 | off 8.3 | |

"Off" also spares the machine's one disk the store's deletes.

## As the catalog grows

At 503ccc3:

| Rows | Machines | Rate | Pin p50, p99 | Disk for a layer on a replica, logs included |
|--:|---|--:|--:|--:|
| 1 million | one, 8 cores | 3,000 | 2.9–4.5, 11–15 ms | 436 B, mostly log |
| 20 million | one, 8 cores | 3,000 | 3.3, 11 ms | 219 B |
| 200 million | twelve, 8 cores | 8,000 | 4.8, 10 ms | 190 B |

**An estimate, on paper, for 2 billion.** Rows would take 300 GB a copy, 900 GB in all. At today's 8 million
layers a shard that is 240 shards, and each shard's mark, compaction and rebuild stay as measured. On 40
machines each has 23 GB, 18 replicas and 2,000 of 80,000 references a second. What is untested there is the
fixed cost of that many replicas on a node, and that every node polls every other.

## One snapshot, and the cost of a reference

These are short runs on one 32-core machine, alternating with 8dea747, which was given the benchmark's new flags. [The journal](cost-of-a-call.md) has the profile and the options.

Six nodes with 18 shards and 5 million layers served 8,000 references a second from 2,000 clients, for 7 s in each run. The newer build was 8d5845d but for two
details: its wait between commits had no ramp, and it did not yet have the other commits of the quarter of an hour before.

| | The nodes' cores | Pin p99, in ms | The generator's cores |
|---|---|---|---|
| 8dea747 | 13.6, 14.8, 13.4 | 59, 57, 40 | 6.5, 6.0, 5.7 |
| The newer build | 13.3, 14.7, 14.4 | 32, 26, 41 | 5.0, 4.8, 4.6 |

So **the target of two thirds of the CPU is missed**: there was no gain here, where eighteen shards share one disk. With three nodes and quicker syncs, one pair of runs at 4,000 a second
took 8.5 cores and 6.2.

```sh
tidemark-lab bench --rate 30000 --hot-share 1 --pin-share 0.99 --read-share 0.001
```

Offered 30,000 pins a second of one snapshot for 6 s, 039ccb0 served them all, at a p99 of 352 ms, and 8dea747 served half. That is one run each, with the nodes' files
in memory, at a load average of 80. Just before, on that machine's busy disk, 039ccb0 served a quarter. A client has at most 512 calls under way at a shard, so give such runs `--clients`.

## a8be79c against 8dea747

One 32-core virtual machine that ran nothing else had three nodes with four shards, one store and the generator. The versions took turns, three times each,
and each was driven by its own `bench`. Figures are in the order run. No run that finished reported a violation. The runs are short and the catalogs small, so they show no
expiry of tokens and little compaction. They are from 2027-01-05, and are not in `runs.jsonl`.

### The collector, and CPU at a fixed rate

```sh
tidemark-lab bench purge --count 250000 --rate 8000 --layers 1000000 --working-set 20000 --warmup 5s
tidemark-lab bench deep --rate 8000 --layers 1000000 --working-set 20000 --warmup 5s
```

All twelve runs held their rate, with no miss. Each measured 10 to 16 s.

| | 8dea747 | a8be79c | Target |
|---|--:|--:|---|
| The purge, in layers a second | 34,055, 38,018, 39,526 | 21,830, 29,238, 25,415 | 20,000: reached, but with a quarter of the million layers that it asks for |
| Pin p99 during it, in ms | 19, 18, 16 | 36, 23, 34 | under 50: met |
| Add p99 during it, in ms | 28, 25, 20 | 48, 32, 44 | under 50: met |
| Reclamation's p99 during it, in s | 0.77, 0.77, 0.77 | 2.51, 2.02, 2.02 | |
| 60-deep chains gone, p99 in s | 1.03, 0.83, 1.03 | 1.74, 1.64, 1.85 | under 5: met |
| In those runs: other reclamation's p99, in s | 0.27, 0.26, 0.27 | 1.28, 1.27, 1.28 | |
| Pin p50, in ms | 5.8, 4.9, 5.2 | 7.4, 6.8, 7.8 | |
| Pin p99, in ms | 15, 11, 12 | 16, 13, 18 | |
| The nodes' cores | 7.3, 7.2, 7.5 | 8.0, 7.6, 8.0 | two thirds of 8dea747: **missed** |

**a8be79c is worse in every row.** Its purge is a third slower, and its nodes use about 7% more CPU. A purge raised its pin p99 to 1.7 to 2.2 times that of the
deep runs, so the aim of 1.2 times the quiet p99 is **missed**. During the first round of a8be79c, the machine's cores waited 215 s in all for their host, against 6 to 57 s in the others.

### Capacity

```sh
tidemark-lab bench --find-capacity --rate 12000 --duration 45s --layers 1000000 --working-set 20000
```

| Round | Version | Held | Not held | The nodes' CPU for a reference | Cores waited for the host |
|--:|---|--:|--:|--:|--:|
| 1 | 8dea747 | stopped at the limit of 110 s, with no result | | | 97 s |
| 1 | a8be79c | 15,563 | 16,341 | 0.74 ms | 35 s |
| 2 | 8dea747 | 11,429 | 12,000 | 0.73 ms | 183 s |
| 2 | a8be79c | 7,742 | time ran out | 1.04 ms | 140 s |
| 3 | 8dea747 | 7,410 | 7,781 | 1.02 ms | 328 s |
| 3 | a8be79c | 14,822 | 15,563 | 0.72 ms | 2 s |

**These runs do not show the target of 1.5 times, or any gain.** The results follow the time that the host took away, and 8dea747 lost more of it. The long steps were only 6 s, and the short ones
about one. In its second round, a8be79c failed a short step at 6,000 and was still climbing back when time ran out.

### Pins of one snapshot

```sh
tidemark-lab bench --rate 20000 --hot-share 1 --pin-share 0.99 --read-share 0.001 --clients 500 --keep-holders \
    --layers 200000 --working-set 20000 --warmup 10s --duration 6s    # and with --hot-by-name
```

Each cell is one run. There is no comparison with 8dea747, whose `bench` lacks these flags. The runs by ID were built from 55e98a4, which has the same code as a8be79c.

| Offered | By ID | By name |
|--:|---|---|
| 20,000/s | **Held**, at a pin p99 of 21 ms | **Held**, at 33 ms |
| 30,000/s | All served, but at 54 ms | All served, but at 70 ms |
| 40,000/s | **None served** | **None served** |

**The target of 40,000 is missed.** At that rate the run collapsed rather than serving what it could: no reference was acknowledged in the measured 6 s, while the nodes used 10 to 13 cores
and the generator 11 to 14. It is not known whether the nodes, the SDK or the generator's shedding is the cause; no profile was taken.

Failovers and restarts were not timed on this machine.

## Elsewhere

- [Slow, killed and restarted machines](slow-machines.md#on-six-machines) among six, and [2 billion rows on sixty](slow-machines.md#on-sixty-machines). Both miss their targets.
- [PostgreSQL as the engine, plain PostgreSQL, and containerd](runs/results/peers.md).
- [Push and restore](runs/results/files.md): at `1f6303b`, a push makes 1,270 to 1,840 MiB/s and a restore 1,460 to 1,890. Of a plain S3 copy, where 80% is wanted, a push has 83 to 91% for noise (79.8% in one earlier run) and 95 to 102% for compressible data, and a restore 114 to 139%.
- [Clients without the SDK](runs/results/stock-clients.md): what gRPC and JSON calls cost.
- [The first block of a lazy restore](runs/results/first-block.md): 52 ms at depth 1 and 62 to 69 ms at depth 60, with 20 ms to the store.
