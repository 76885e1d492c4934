# Every run against the targets

These are the runs behind [the benchmarks](../../docs/evidence/benchmarks.md), from 2027-01-08. None is left out. Each group had a fresh virtual machine with 32 AMD EPYC cores, 128 GiB, 78 GB of disk and Linux 6.18.
"Waited" is how long its cores waited for their host during a run, in all. Above about 100 s, the latencies say more about the host than about Tidemark.

```sh
make build lab guest && go build -o bin/ ./lab/benchvm ./lab/idle
bench="bin/tidemark-lab bench --fleet --large-bucket=false --working-set 20000 --keep-holders"
eight="taskset -c 8-31 $bench --shards 6 --node-cores 0-7 --warmup 15s --duration 8s"
```

The benchmark reports the nodes' CPU for its first rate only. For the others we sampled `/proc`, which agreed with it on the first to within 2 µs.

## Capacity on eight cores

1eaaa134 and bafdbd87 ran in turn, under the new generator. The rate only rose, since a search's overshoot had ruined the old version's earlier runs. No run had a miss or a violation.

```sh
$eight --node-binary OLD/tidemark-lab --rate 4000 --then 4700,5400,6200,7200
$eight --rate 17000 --then 20000,23500,27000,31000
```

A cell has the p99 of pins and of adds in ms, and then the nodes' µs for a reference. Bold rates were not held.

| 1eaaa134 | 4,000 | 4,700 | 5,400 | 6,200 | 7,200 | Waited, s |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 14, 20; 1,526 | 16, 24; 1,380 | 28, 42; 1,295 | 27, 40; 1,142 | **50, 64; 1,007** | 1.7 |
| 2 | 11, 18; 1,369 | 11, 18; 1,234 | 12, 19; 1,108 | 18, 27; 1,052 | 29, 40; 979 | 0.5 |
| 3 | 14, 21; 1,394 | 13, 19; 1,284 | 15, 22; 1,131 | 18, 28; 1,063 | 28, 39; 958 | 0.6 |

| bafdbd87 | 17,000 | 20,000 | 23,500 | 27,000 | 31,000 | Waited, s |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 16, 22; 301 | 21, 26; 280 | 23, 29; 261 | 25, 31; 231 | **47, 57; 225** | 0.9 |
| 2 | 17, 24; 287 | 20, 26; 273 | 22, 30; 238 | 22, 31; 219 | **39, 51; 224** | 0.8 |
| 3 | 16, 20; 294 | **135, 141; 252** | 22, 27; 240 | 26, 32; 226 | **43, 56; 224** | 0.7 |

**That is 4.4 times in the first pair, and at most about 3.8 in the others,** where the old version held the last rate that it was offered. The must is 5.
A later run of 1eaaa134 began at 7,200, to find its limit. It held none of 7,200 (36, 52; 980), 8,300 (39, 59; 882) and 9,600 (96, 135; 798), and waited 0.6 s.
[The earlier figure](../ten-times.md#what-it-has-come-to) of 5,025 was too low for it. The stall at 20,000 is not explained.

Reclamation's p99 was 2.0 to 2.5 s in all steps. A publish's median was 19 to 37 ms before, and is now 60 to 97, since it waits for the bucket's log.

## Other loads

These are single runs of f6773c8c.

| Command | Rate | Served | p99 of pins, adds | The nodes' cores; µs | Waited, s |
|---|--:|--:|--:|--:|--:|
| `$bench --rate 8000 --warmup 10s --duration 12s` | 8,000 | All | 11.5, 15.3 | 3.88; 484 | 205, with the next two |
| The same with `--store-delay 20ms`; a publish's median was 135 ms | 8,000 | All | 44, **61** | 5.14; 647 | |
| `$bench --working-set 5000 --pin-share 1 --hot-share 1 --rate 42000 --warmup 10s --duration 10s` | 42,000 | All | 38 | 4.28; 102 | |
| `$bench --layers 20000000 --shards 12 --warmup 15s --duration 10s --rate 35000 --then 41000,47000,53000,60000` | 41,000 | 30,779 | **Over 5,000** | | 940 |
| | 47,000 | 31,444 | **Over 5,000** | | |
| | 53,000 | 28,868 | **Over 5,000** | | |
| | 60,000 | 41,410 | **Over 5,000** | | |
| `$eight --sdk --rate 12000 --then 15000,18000,21000,25000` | 12,000 | All | 15, 18 | 4.56; 380 | 94 |
| | 15,000 | All | 18, 22 | 5.41; 361 | |
| | 18,000 | All | 25, 31 | 5.68; 316 | |
| | 21,000 | All | 26, 32 | 5.73; 273 | |
| | 25,000 | All | **54, 67** | 6.66; 265 | |
| The same with `--grants` in place of `--sdk` | 12,000 | All | 47, **58** | 5.91; 496 | 406 |
| | 15,000 | 5,813 | **Over 5,000** | 7.45; 1,281 | |
| | 18,000 | 8,585 | **Over 5,000** | 7.59; 884 | |
| | 21,000 | 14,918 | **Over 5,000** | 7.58; 508 | |
| | 25,000 | 6,355 | **Over 5,000** | 7.62; 1,200 | |

The run with one snapshot makes no garbage, so its verdict was "no reclamation was seen". The one with 20 million layers was stopped after 150 s, while it waited for its garbage. Its first step and its count of violations were lost.

**The run with grants counted four violations.** The two whose text was kept were replays of a deletion, which got `not_found`.
A credential that is confined to namespaces gets that answer for a snapshot that has been forgotten, whereas other callers succeed. The run kept deletions for 15 s, and replayed 7.5 s after an answer that could itself be late.
That fits, but their ages were not recorded.

## Ten minutes, and second runs

The host had spoiled the runs of the whole machine, of grants and of the distant store, so each ran once more. These are single runs of 327975e9, with no violation.

| Command | Rate | Served | p99 of pins, adds | The nodes' cores; µs | Waited, s |
|---|--:|--:|--:|--:|--:|
| `$bench --layers 2000000 --shards 12 --warmup 12s --duration 8s --rate 35000 --then 41000,47000,53000` | 35,000 | All | 32, 42 | 11.7; 335 | 61 |
| | 41,000 | All | **87, 96** | 12.9; 314 | |
| | 47,000 | All | 38, 48 | 13.5; 289 | |
| | 53,000 | All | **56, 62** | 14.2; 267 | |
| `$bench --layers 60000000 --shards 12 --warmup 45s --duration 10m --rate 42000` | 42,000 | All | 32, 37 | 12.4; 296 | 40 |
| `$eight --grants --rate 12000 --then 15000,18000` | 12,000 | All | 16, 20 | 5.23; 436 | 0.9 |
| | 15,000 | 14,243 | **2,671, 2,703** | 6.78; 476 | |
| | 18,000 | 13,792 | **Over 5,000** | 7.80; 566 | |
| `$bench --rate 8000 --warmup 10s --duration 12s --store-delay 20ms`; a publish's median was 116 ms | 8,000 | All | 11.9, 16.4 | 4.16; 519 | 0.5 |
| The same with the nodes of 1eaaa134; 80 ms | 8,000 | All | 12.1, 18.6 | 10.9; 1,359 | 0.6 |

The rule for the long run's rate was fixed beforehand: nine tenths of the highest that the climb held. We expected 100 million layers to come too near the disk's size.
It had no miss in 63.6 million requests, and made 168 full marks. Its slowest pin took 229 ms, and reclamation's p99 was 8.2 s. A node took 7.9 GiB, and 197 bytes of disk for a layer.
These are the p99s of its pins in each 10 s. Whether the peaks are checkpoints of the tables was not recorded.

```
27 23 24 20 25 26 28 23 28 38 31 22 31 24 27 25 26 35 27 50 45 36 22 22 35 33 24 26 51 38
46 23 22 20 29 24 37 21 27 21 20 22 23 22 23 26 27 22 31 44 41 28 25 21 37 32 23 47 68 25
```

**Grants have a cliff, also on a quiet machine.** At 12,000 they cost only 15% more CPU than the SDK without them. At 15,000 the p99 is seconds, and a reference costs more as the rate rises, where otherwise it costs less. That was not profiled.

## Overload

These are single runs of f6773c8c, with the nodes on four cores. Together they waited 1.9 s, and had no violation.

```sh
four="--node-cores 0-3 --warmup 10s --token-window 3m"
taskset -c 4-31 $bench $four --duration 8s --rate 10000 --then 12000,14000
taskset -c 4-31 ${bench/ bench/ bench surge} $four --rate 5000 --count 24000    # and 48000
```

The first served all of each rate, but held none. Its p99s were 48 and 59 ms, 101 and 126, and 45 and 58. So the surges were more than twice and four times a rate that is held.

| Offered for 10 s | Served a second | In the worst second | Under 50 ms after |
|--:|--:|--:|--:|
| 24,000 | 20,060 | 17,665 | 2 s |
| 48,000 | 20,366 | 16,002 | 3 s |

## Size and background work

Each is a single run.

| Command | Result | Commit | Waited, s |
|---|---|---|--:|
| `tidemark-lab bench load --dir D --nodes 1 --shards 8 --layers 100000000 --working-set 2000`, then `tidemark-lab up --dir D` | Loaded in 53 s, and restarted in 12.5 s, from a warm page cache. The rows took 8.67 GB, and the node 8.9 GiB at most. | 394e0a08 | 4 |
| `DryRunMark` on those eight shards | 100,005,226 rows in 4.3 core-seconds, with the node's background work | 394e0a08 | |
| `bin/idle -nodes 48 -shards 256 -start-timeout 5m` | Started in 19 s. A node's cores: median 0.051, mean 0.059, most 0.265. 190 commits a second, no election, and $363 a month at the store. One node had 300 MiB. | 394e0a08 | 80 |
| `go test ./lab/background -run XX -bench 'Retention\|Listing' -benchtime 1x` | `ls` took 12.4 s and 83 MiB. `ls --json` had not ended when the whole was stopped after 170 s. | 394e0a08 | 0.3 |
| The same with `-bench Retention` | 5,024 deletions a second for sandboxes, and 5,179 by label, at 712 and 720 µs each | f6773c8c | 1.8 |
| `go test ./test -run XX -bench FencingAFleet/OneCall -benchtime 3x` | 0.22 s, as the mean of three fleets | f6773c8c | |

## VMs

This is 394e0a08. Three scenarios ran side by side on one disk, each on ten or twelve cores, of which its host had four: `taskset -c 10-19 bin/benchvm -first-core 10 …`. The two such runs waited 0.4 s each. The crowd ran alone, and waited 5.7 s. Every check passed.

| `-rounds 4 long` | Beside `move` and `tail` | Beside `template` and `resume` |
|---|--:|--:|
| 10 MiB: the pause, ms | 12.1, 18.7, 13.1, 12.1 | 10.4, 9.7, 12.1, 9.1 |
| Until durable, ms | 222, 232, 227, 208 | 210, 201, 208, 207 |
| The agent's CPU, s | 0.23, 0.26, 0.22, 0.20 | 0.20, 0.19, 0.18, 0.20 |
| Uploaded, MiB | 5.3 to 5.4 | 5.3 to 5.4 |
| A turn: the pause, ms | 9.2, 11.0, 11.6, 11.3 | 11.4, 17.3, 9.0, 14.0 |
| Until durable, ms | 166, 214, 231, 184 | 166, 171, 236, 164 |
| The agent's CPU, s | 0.11, 0.22, 0.25, 0.16 | 0.14, 0.14, 0.23, 0.10 |
| Uploaded, MiB | 0.50, 0.35, 3.51, 0.59 | 0.50, 0.34, 3.54, 0.59 |
| 1 GiB: the pause, ms | 9.2, 8.1 | 9.2, 7.5 |
| Until durable, s | 2.97, 2.88 | 3.01, 2.82 |
| The agent's CPU, s | 8.7, 8.5 | 8.6, 8.0 |
| Uploaded, MiB | 557 | 557 |
| The guest's time to change it, ms | 613, 589 | 591, 622 |

| Arguments | Figure | Each round |
|---|---|--:|
| `-rounds 3 move` | The downtime, s | 0.465, 0.492, 0.488 |
| | Of that until durable, s | 0.212, 0.216, 0.276 |
| | Warming, s | 4.1, 4.1, 4.0 |
| `-generations 1 -rounds 3 tail` | The median, p99 and slowest of 300, ms | 146, 291, 534 |
| `-generations 2 -rounds 3 template` | The first answer above the floor, ms | 91, 74, 104, 85, 112, 105 |
| | A seen command above the floor, s; its GETs | 0.33, 0.22, 0.40; 69, 65, 65 |
| | A new command | 0.93, 0.97, 0.53; 101, 90, 99 |
| | GETs until the fill has ended | 273 |
| `-generations 2 -rounds 2 resume` | The first answer above the floor, ms | 181, 194, 108, 188, 183, 225 |
| | A seen command above the floor, s; its GETs | 0.27, 0.34; 148, 166 |
| | A new command | 0.51, 0.81; 231, 254 |
| | The disk-heavy command | 2.96, 2.67; 403, 409 |
| `-generations 1 -rounds 2 crowd` | The median first answer above the floor, s | 1.60, 1.72 |
| | The slowest first answer, and new command, s | 2.44, 2.51; 18.8, 19.0 |
| | The agent's CPU, s | 16.5, 16.4 |
| | The longest pause of 20 checkpoints at once, ms | 226 |
| | The agent's peak, MiB | 653 |

**The crowd has gained nothing** over 1eaaa134's 1.7 s. [Crowds and herds](../crowds-and-herds.md#a-real-crowd) has the cause.
