# One machine

Measured on 2027-01-04, on otherwise idle virtual machines with 32 AMD EPYC cores and one disk, on shared
hosts. One machine ran everything: three nodes with four shards and real syncs, one store and the load. The catalog had
20 million layers, all but 100,033 of them filler. No run that ended had a violation.
[runs.jsonl](results/runs.jsonl) has the lines, cut down to the fields that were kept.

## Capacity against the baseline

```sh
tidemark bench --layers 20000000 --rate 6000 --find-capacity --duration 90s --json
```

| In the order run | Held | Pin p99 | Add p99 | Cores: nodes, store, load | Nodes' CPU for a reference | A node's peak | Disk for a layer |
|---|--:|--:|--:|--:|--:|--:|--:|
| `294d02c` | 8,081/s | 33 ms | 42 ms | 12.3, 3.8, 6.2 | 1.52 ms | 1,667 MiB | 145 B |
| `7aed4f9` | 16,341/s | 28 ms | 32 ms | 12.5, 6.6, 5.9 | 0.76 ms | 1,846 MiB | 229 B |
| `294d02c` | 4,961/s | 40 ms | 44 ms | 11.4, 2.6, 4.5 | 2.29 ms | 1,475 MiB | 154 B |
| `7aed4f9` | 18,412/s | lost | lost | | | | |
| `294d02c` | 7,330/s | 29 ms | 36 ms | 12.2, 3.6, 5.9 | 1.67 ms | 1,515 MiB | 141 B |
| `7aed4f9` | 12,463/s | 18 ms | 21 ms | 9.7, 9.2, 5.4 | 0.78 ms | 1,865 MiB | 231 B |

**`7aed4f9` held 2.0, 3.7 and 1.7 times the rate of the baseline (`294d02c`) run before it; the medians differ by 2.2.** Of the fourth run only the rate and a successful exit
were kept, because a list of publishes that had timed out, many on the store, filled the end of its output. In the last, the store took nearly as much CPU as the nodes. What is
said below of 12 s steps holds here too. The same comparison, earlier:

| In the order run | Held | Not held | Pin p99 | Add p99 | Cores: nodes, store, load | Nodes' CPU for a reference | A node's peak | Disk for a layer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `294d02c` | 6,795/s | 7,135/s | 30 ms | 39 ms | 12.1, 3.4, 5.9 | 1.77 ms | 1,533 MiB | 138 B |
| `93f037f` | 16,341/s | 17,158/s | 21 ms | 25 ms | 11.7, 6.7, 6.2 | 0.71 ms | 1,863 MiB | 228 B |
| `294d02c` | 5,469/s | 6,030/s | 35 ms | 40 ms | 12.3, 2.8, 4.9 | 2.24 ms | 1,566 MiB | 153 B |
| `93f037f` | 13,230/s | 13,892/s | 25 ms | 29 ms | 11.0, 8.4, 5.5 | 0.83 ms | 1,846 MiB | 230 B |
| `294d02c` | 4,961/s | 5,469/s | 22 ms | 28 ms | 10.6, 2.7, 5.0 | 2.13 ms | 1,524 MiB | 147 B |
| `93f037f` | 16,163/s | 16,971/s | 38 ms | 41 ms | 11.6, 8.3, 5.7 | 0.71 ms | 1,857 MiB | 228 B |

**`93f037f` held 2.4, 2.4 and 3.3 times the rate of the baseline (`294d02c`) run before it. The aim of 25,000/s is missed** ([the profile](../forwarding.md#what-gave-nothing)).
It takes a fifth more memory and half as much again of disk, logs included, at those higher rates.

A long step was only 12 s, so that a run would end within five minutes. These searches rank the two commits, and are no claim of a rate that lasts. The baseline did worse here than
in the searches below, and in two runs it held 8,485/s in a short step. Against its 7,619/s below, the gain is 1.7 to 2.1 times. Each commit also ran its own generator and store, so not all of the gain is the catalog's.

## The same, earlier

```sh
tidemark bench --layers 20000000 --rate 4000 --find-capacity --duration 2m --json
```

| In the order run | Held | Not held | Pin p99 | Add p99 | Cores: nodes, store, load | Nodes' CPU for a reference | A node's peak | Disk for a layer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `294d02c` | 7,619/s | 8,000/s | 37 ms | 48 ms | 12.2, 3.8, 6.2 | 1.60 ms | 1,622 MiB | 140 B |
| `cc98723` | 12,071/s | 12,674/s | 17 | 23 | 11.0, 5.3, 5.7 | 0.92 | 2,133 | 232 |
| `294d02c` | 7,619/s | 8,000/s | 36 | 47 | 12.2, 3.8, 6.1 | 1.60 | 1,658 | 139 |
| `cc98723` | 14,283/s | 14,997/s | 21 | 29 | 11.3, 7.4, 5.6 | 0.80 | 2,108 | 232 |
| `294d02c` | 7,619/s | 8,000/s | 37 | 47 | 12.3, 3.6, 6.1 | 1.61 | 1,633 | 139 |
| `cc98723` | **no result** | | | | | | | |

The last run was stopped at our limit of 300 s, and its output was lost. The two before it took 298 and 293 s, so it
probably needed only a little longer, but we do not know what it would have held. The baseline's equal
figures come from the search, which tries the same rates each time.

**`cc98723` held 1.6 and 1.9 times the baseline's rate, in two runs and not three. The aim of 25,000/s is missed.**
In the short steps at 8,000/s, the p99 of pins was 10 and 11 ms, against 26 to 40.

It costs 30% more memory and two thirds more disk for a layer on a replica, logs included. Both are from searches
that went to higher rates for longer, so they do not compare like with like.

A long step was 17 s. These searches rank the two commits, and are no claim of a rate that lasts. The rates that
failed next did so with a p99 of 57 and 58 ms for adds. Nothing was profiled.

## Two arenas for the C allocator, and the collector off

`ba31c75` is `cc98723` with glibc limited to two arenas. Each commit had its own catalog, loaded once. Every run
started its nodes afresh, so their caches had 15 s to fill.

```sh
tidemark bench load --layers 20000000 --dir DIR
tidemark bench --layers 20000000 --dir DIR --rate 8000 --collector=true --warmup 15s --duration 40s --json
```

| In the order run | Rate | Collector | Pin p50 | Pin p99 | Worst 10 s | Add p99 | Cores: nodes, store | A node's peak |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `cc98723` | 8,000 | on | 4.7 | 9.3 | 9.9 | 14.3 | 9.0, 3.3 | 2,095 MiB |
| `cc98723` | 12,000 | on | 6.4 | 13.6 | 16.1 | 20.6 | 10.6, 6.2 | 1,992 MiB |
| `ba31c75` | 8,000 | on | 4.7 | 9.4 | 10.2 | 14.4 | 9.0, 3.5 | 1,861 MiB |
| `ba31c75` | 12,000 | on | 6.3 | 13.1 | 14.8 | 20.1 | 10.5, 6.3 | 1,810 MiB |
| `ba31c75` | 8,000 | off | 4.3 | 8.4 | 9.6 | 12.9 | 7.8, 3.3 | 1,823 MiB |
| `cc98723` | 8,000 | on | 4.7 | 9.7 | 11.0 | 14.4 | 8.9, 4.6 | 2,105 MiB |
| `cc98723` | 12,000 | on | 6.6 | 15.0 | 17.8 | 21.8 | 11.1, 5.5 | 2,002 MiB |
| `ba31c75` | 8,000 | on | 4.9 | 12.7 | 15.2 | 18.3 | 9.4, 4.5 | 1,826 MiB |
| `ba31c75` | 12,000 | on | 8.0 | 27.6 | 34.3 | 34.8 | 10.7, 8.4 | 1,819 MiB |
| `ba31c75` | 8,000 | off | 4.5 | 9.7 | 10.8 | 14.1 | 8.2, 3.7 | 1,854 MiB |
| `cc98723` | 8,000 | on | 5.1 | 12.4 | 14.0 | 17.3 | 9.0, 4.6 | 2,065 MiB |
| `ba31c75` | 8,000 | on | 5.6 | 14.5 | 16.8 | 20.6 | 10.5, 5.2 | 1,876 MiB |

Times are in ms. Every rate was held, with no miss. There was no time for a third round at 12,000/s or with the collector off.

**Two arenas saved about 200 MiB within a minute. A cost in latency is neither shown nor ruled out.** The two commits
were level in the first round, and `ba31c75` was slower in all three later pairs. Its catalog had been through more runs by then, and
its later runs at 8,000/s began with the garbage that the run with the collector off had left. In its worst run it was the
store that used more CPU, not the nodes. These runs are too short to show the growth that the change is meant to stop.

**With the collector on, the p99 of pins was 1.12 and 1.31 times that with it off.** That is within the 1.5 required, and misses the
aim of 1.1. It is two pairs, and runs with the collector on differ among themselves by more. The runs with it off also reported four
full marks, probably one for each shard after the restart, which would flatter the ratio.

## The searches' steps

Each rate tried, and its p99 in ms for pins and for adds. `L` marks a long step, and `!` one that was not held.

```
294d02c  4000:12/17 8000:26/32 16000:1696/1712! 16000:1548/1565! 11314:643/664! 9514:500/524! 8724:287/297! L8000:99/115! L7619:37/48
cc98723  4000:8/12 8000:11/16 16000:274/246! 16000:124/134! 11314:29/35 13455:24/28 14672:26/37 L14672:120/130! L13973:68/79! L12674:45/57! L10427:17/25 L11496:16/23 L12071:17/23
294d02c  4000:15/20 8000:40/52! 8000:34/45 16000:1499/1516! 11314:518/799! 9514:1020/1221! 8724:453/477! L8000:449/481! L7619:36/47
cc98723  4000:9/13 8000:10/15 16000:57/58! 16000:134/164! 11314:32/40 13455:63/75! 12338:20/29 L12338:22/29 L12955:22/30 L14283:21/29 L17361:95/106! L15747:132/138! L14997:48/58!
294d02c  4000:11/15 8000:32/36 16000:635/905! 16000:676/897! 11314:237/281! 9514:232/245! 8724:72/97! L8000:145/158! L7619:37/47
```
