# Against others

Measured on 2027-01-04, on one otherwise idle virtual machine with 32 AMD EPYC cores and one disk,
which ran everything: load, stores, nodes and PostgreSQL 15.18. `make bench-peers` runs all of it;
`PEERS` and `CONTAINERD_LAYERS` choose what it runs.

Each system's run is `bin/peers raft`, `postgres` or `plain`. It is planned to take under five minutes,
needs up to 50 GB in `TMPDIR` for PostgreSQL's log, and ends with a line of JSON and a line of text.

## Capacity

Commit `16b66de`, with the default flags: 2 million layers, 20,000 of them real, and long steps of 20 s. Raft, the plain design and
the PostgreSQL engine took turns, three times. [runs.jsonl](results/runs.jsonl) has every step of each.

| | First | Second | Third | Median | Cores busy |
|---|--:|--:|--:|--:|--:|
| Tidemark, Raft | 14,427/s | 16,604/s | 15,987/s | 15,987/s | 27 |
| Tidemark, PostgreSQL engine | 11,613/s | 13,444/s | 11,304/s | 11,613/s | 23 to 24 |
| Plain PostgreSQL | 6,981/s | 7,696/s | 7,696/s | 7,696/s | 20 to 22 |

**Raft held 2.1 times the plain design's rate. The aim was five times, so this is a miss.** The PostgreSQL
engine held 1.5 times. No two ranges overlap, and no run had a violation. The stores and the load shared the
machine, and Raft had nearly used it up.

The searches rank the systems, and are no claim of a rate that lasts. They are too short to say what PostgreSQL's
checkpoints cost, and the catalog fits every system's memory. The [conditions listed below](#capacity-before-that) apply here too.

## Earlier: the PostgreSQL engine, once its stalls were cured

They came from [filling new log segments with zeros](../postgres.md#the-stalls-were-new-log-segments).
`bin/peers postgres` at `a40acc1`, once, on a quiet machine with 32 Xeon cores, **held 10,141/s** in a 20 s
step, and took 189 s. An earlier search, at `69d6851` with the same servers, a quarter of the cache and a lower limit on the heap, slowed
down for a reason that we did not find, and held only 4,082/s. This is another machine than that of the
other figures, and the plain design's servers have the new settings too, so do not compare across the two.

```json
{"system":"postgres","rate":10141,"held":true,"not_held_at":10648,"layers":2007265,"pin_p50_ms":8.383,"pin_p99_ms":24.447,"add_p99_ms":31.999,"reclaim_p99_s":0.28,"requests":510565,"misses":0,"cores":22.5,"steps":"6000:18 12000:28 24000:120! 24000:115! 16971:58! 14271:40 15563:59! L14271:88! L13591:94! L12327:58! L10141:32 L11181:71! L10648:139!"}
{"system":"postgres","rate":4082,"held":true,"not_held_at":4451,"layers":2007265,"pin_p50_ms":9.023,"pin_p99_ms":27.263,"add_p99_ms":36.095,"reclaim_p99_s":0.28,"requests":225653,"misses":0,"cores":19.1,"steps":"6000:16 12000:25 24000:121! 24000:130! 16971:44 20182:89! 18507:55! L16971:362! L16163:289! L14660:179! L12061:121! L8163:65! L4082:36 L5772:52! L4854:177! L4451:59!"}
```

## Capacity, before that

| 2 million layers, 20,000 of them real | First run | Second run | Cores busy |
|---|--:|--:|--:|
| Tidemark, Raft | 13,188/s | 15,101/s | 27 |
| Plain PostgreSQL | 7,836/s | 8,317/s | 22 |
| Tidemark, PostgreSQL engine | none held, down to 1,836/s | none held, down to 9,949/s | 8 to 10 |

**Raft held 1.8 times the plain design's rate. The aim was five times, so this is a miss.** Both had
nearly used up the machine, much of it for the stores and the load, which cost the same for either.

**The PostgreSQL engine had no capacity figure.** In the first run its p99 stayed near 120 ms however
far the rate fell, with a median of 4 ms at the end. In the second it held 14,000/s for a one-second
step, and then the search ran out of time above its limit.

These searches were short: a long step was 7 s, not the usual 30, and there were two runs of each,
not three. They rank the systems, and are no claim of a rate that lasts.

- All three got the same `tidemark bench`, with its checks, over the same transport. No run had a
  violation. All kept three copies, with real syncs, and waited for two.
- The four stores kept their objects in memory. The catalog was on the disk.
- The plain design ([lab/baselines/plain](../../lab/baselines/plain)) makes each grant in one round trip and one
  transaction, with 128 connections. It has no full mark, reconciler or tombstones, and does not
  record refusals. Tidemark marked all the time, on 12 shards.
- A catalog of this size fits every system's memory.

The code was `503ccc3` with one change, to `lab/baselines/` alone ("Keep the stores' syncs … out of the
comparison with peers"). The runs came in the order shown, with a starting `--rate` of 14000, 7000 and 5000:

```sh
go build -o bin/tidemark ./cmd/tidemark && go build -C peers -o ../bin/peers .
bin/peers -stores 4 -bench "--layers 2000000 --working-set 20000 --workers 8 --find-capacity --duration 49s --rate 14000" raft
```

`steps` has each rate tried and its p99 in ms; `L` marks a long step and `!` one that was not held.
The other fields are of the best long step that was held, or else of the last step.

```json
{"system":"raft","rate":13188,"held":true,"not_held_at":13848,"layers":2007265,"pin_p50_ms":10.431,"pin_p99_ms":33.791,"add_p99_ms":43.263,"reclaim_p99_s":0.29,"requests":225253,"misses":0,"cores":27,"steps":"14000:36 28000:4129! 28000:909! 19799:203! 16649:94! 15267:47 L15267:130! L14540:62! L13188:43 L13848:53!"}
{"system":"postgres","rate":1836,"held":false,"not_held_because":["pin p99 115 ms","add p99 120 ms"],"not_held_at":1836,"layers":2007265,"pin_p50_ms":4.223,"pin_p99_ms":114.687,"add_p99_ms":119.807,"reclaim_p99_s":0.36,"requests":10140,"misses":0,"cores":9.6,"steps":"7000:138! 7000:136! 3500:15 4950:120! 4162:120! 3817:17 L3817:123! L3635:111! L3297:117! L2712:124! L1836:120!"}
{"system":"plain","rate":7836,"held":true,"not_held_at":8639,"layers":2007265,"pin_p50_ms":9.663,"pin_p99_ms":38.399,"add_p99_ms":37.631,"reclaim_p99_s":0.54,"requests":136542,"misses":0,"cores":21.8,"steps":"5000:24 10000:41! 10000:30 20000:877! 14142:322! 11892:186! 10905:125! L10000:375! L9524:758! L8639:92! L7107:31 L7836:38"}
{"system":"raft","rate":15101,"held":true,"not_held_at":15856,"layers":2007265,"pin_p50_ms":10.815,"pin_p99_ms":38.911,"add_p99_ms":48.895,"reclaim_p99_s":0.29,"requests":263343,"misses":0,"cores":27.4,"steps":"14000:27 28000:330! 28000:219! 19799:81! 16649:45 18156:70! L16649:96! L15856:65! L14382:42 L15101:49"}
{"system":"postgres","rate":9949,"held":false,"not_held_because":["pin p99 158 ms","add p99 181 ms"],"not_held_at":9949,"layers":2007265,"pin_p50_ms":27.903,"pin_p99_ms":157.695,"add_p99_ms":181.247,"reclaim_p99_s":0.36,"requests":14713,"misses":0,"cores":7.9,"steps":"7000:27 14000:48 28000:700! 28000:1663! 19799:1556! 16649:528! 15267:252! L14000:367! L13333:230! L12093:209! L9949:181!"}
{"system":"plain","rate":8317,"held":true,"not_held_at":8733,"layers":2007265,"pin_p50_ms":18.047,"pin_p99_ms":40.447,"add_p99_ms":40.703,"reclaim_p99_s":0.55,"requests":145758,"misses":0,"cores":22.7,"steps":"5000:27 10000:65! 10000:60! 7071:36 8409:29 9170:41 L9170:291! L8733:127! L7921:35 L8317:41"}
```

### The worse runs

Earlier, at `503ccc3`, the stores shared the catalog's disk and measuring began straight after the
load. **Neither PostgreSQL system held any long step** (5 s). Raft was not run that way. The flags were
`-stores 4 -bench "--layers 1000000 --working-set 10000 --find-capacity --duration 35s --rate 4000"`.

| | Steps |
|---|---|
| Plain, 48 connections | `4000:7 8000:172! 8000:340! 5657:92! 4757:16 5188:38 L5188:528! L4941:252! L4482:152! L3687:102!` |
| Plain, 128 connections | `4000:22 8000:27 16000:672! 16000:1032! 11314:494! 9514:243! 8724:136! L8000:1212! L7619:1106! L6911:261!` |
| Engine, 4 shards | `4000:119! 4000:17 8000:83! 5657:20 6727:146! 6169:145! L5657:132! L5388:136! L4887:151! L4021:135!` |
| Engine, 12 shards | `4000:18 8000:43 16000:104! 16000:97! 11314:83! 9514:62! 8724:180! L8000:167! L7619:175! L6911:184!` |
| Engine, 4 shards, 32 MiB of cache | `4000:50! 4000:25 8000:147! 5657:70! 4757:40 5188:46 L5188:1196! L4941:582! L4482:436! L3687:81!` |

## containerd: holds during collection

containerd v2.4.2's metadata store ran in the measuring process, on a file system in memory, with no
replica. Its catalog had chains of 20 layers. 200 holds a second arrived, each one transaction, while
three collections freed one chain each. Times are in ms, from when a hold was due.

| Layers | Writers kept out | Whole collection | Hold p50 and p99 during it | Hold p50 and p99, idle |
|--:|---|---|---|---|
| 10,000 | 51, 55, 65 | 109, 124, 134 | 1.1, 61 | 0.8, 1.3 |
| 100,000 | 739, 704, 667 | 1,479, 1,370, 1,366 | 8.1, 709 | 0.7, 1.3 |
| 200,000 | 1,437, 1,442, 1,401 | 2,857, 2,819, 2,756 | 45, 1,417 | 0.8, 1.3 |
| 10,000, busy machine | 132, 97, 224 | 233, 236, 389 | 15, 221 | 0.9, 1.8 |
| 100,000, busy machine | 1,276, 1,415, 1,678 | 2,315, 2,481, 2,795 | 228, 1,655 | 1.1, 2.4 |
| 1,000,000, busy machine | 21,219, 18,148, 18,616 | 33,097, 29,649, 30,595 | 4,325, 20,447 | 1.3, 4.4 |

The first three rows are `bin/peers containerd:10000 containerd:100000 containerd:200000` at
`503ccc3`. The others are from a machine that was shared with other work, and read about twice too high.

Idle, containerd takes under a millisecond, with no network or sync to wait for. But its pause grows by 7 ms for every thousand live
layers, however little it frees. Tidemark's p99 on Raft was under 50 ms above, with 2 million layers,
marks running back to back and over 13,000 references a second. containerd is made for one host's
images, and was never meant for this job.
