# Tenants: floods, and what security costs

| Goal | Result |
|---|---|
| One machine's flood of any one call leaves another tenant's p99 under 50 ms | **Met** by all 34 floods in each of three runs. The worst was 23 ms. The tenants seldom shared a shard. |
| So does a tenant with twenty hosts | Met in those runs. When the two share a shard, **missed in one run of three,** with 55 ms. |
| So does a thief who runs all of them at once | **Missed** in 2 of 18 trials beside a small tenant, and in 7 of 9 beside a large one. No call of the tenant's failed. |
| With TLS, grants and quotas, capacity is within 10% | **Missed.** The median search ended 22% lower, and the two quietest pairs 23% and 38% lower. |

All runs are from 2027-01-05, with all processes on one 32-core virtual machine that ran nothing else, unless they say otherwise.

## Floods

```sh
make build && go run ./lab/flood -duration 3s
```

Three nodes have two cores each. A quiet tenant starts 100 sandboxes a second, open loop, while another tenant's host and key send one call
without ever backing off. The figures are the quiet tenant's p99 for `Pin` and `AddLayers` together, in ms. Each is from 3 s, and so from 600 calls.
Three clusters ran side by side on one disk, and the commits ran alternately. "After" is 22680e2 with later changes that are not about admission.

| Flood | Before, at 8ad779a | After |
|---|--:|--:|
| None | 4.5, 3.5, 4.8 | 4.7, 3.8, 5.8 |
| HTTP/2 pings, with no credential | **over 5,000**, with about 250 failed calls, each time | 4.4, 3.6, 3.7 |
| `/readyz` | **89**, 12, 12 | 6.7, 6.4, 5.1 |
| TLS handshakes | 24, 12, 13 | 14, 11, 7.4 |
| Twenty hosts of one tenant pin | | 21, 10, 9.2 |
| The worst of the other 31 | | 23, 10, 14 |
| `thief`: all floods of one machine at once | **over 5,000** twice, and **2,753** | **1,360**, 21, 30 |

The 1,360 ms were probably the quiet tenant's first connections, which waited behind the thief's handshakes, since both come from one address here.
In the next table, the tenant has connected before the flood. It compares that build with one that also slows a node's heaviest callers (the change in 16adaf3).

| `thief`, nine trials of each | Without | With |
|---|---|---|
| 100 sandboxes a second | 21, 22, 23, 23, 24, 24, **66, 92, 124** | 20, 21, 22, 24, 24, 24, 34, 36, **108** |
| The same, and the thief has a host of that tenant (`-own-host`) | 16, 23, 24, 27, 29, 36, **144, 266, 287** | 17, 25, 26, 27, 27, 28, 29, 34, **63** |
| 600 a second, which by itself takes a third of the nodes' cores | 49, **55, 57, 66, 70, 78, 126, 2,064, 2,245** | 30, 37, **54, 104, 130, 132, 647, 1,786, 1,966** |

We take the last row's worst trials to be [admission control slowing the wrong tenant](../fair-admission.md#4-what-comes-before-a-call). d76ae20 is meant to mend that, and
was tried only on a busy machine. There that row had 37 to 158 ms in seven trials, and 1,622 ms in one. Three more, in which the tenant had not yet connected, had 432 to 844 ms.

### Two tenants on one shard

The runs above put each tenant's snapshot on one of four shards, by chance. When the two shared a shard, the twenty hosts' flood
[filled it with waiting calls](../fair-admission.md#5-calls-that-wait). That is mended, but these runs of `-shards 1 -floods tenant` were on a machine with a load average
of about 150, so **they do not show that the p99 is now under 50 ms.** The two builds ran side by side.

| Sandboxes a second | At d76ae20 | At 51febb3, which limits a tenant's waiting calls |
|---|---|---|
| 100 | 959, 999 and over 5,000; 113 calls failed | 87, 92, 98; later, 89, 348, 627; none failed |
| 600 | 3,015, 3,883 and over 5,000; 199 calls failed | 98, 124, 156; later, 103, 163, 500; none failed |

At ffa6397, a separate 8-core machine ran `-shards 1 -flood-cores 2` three times, at 100 sandboxes a second. No call of the tenant's failed.

| Flood | The quiet tenant's p99, in ms |
|---|--:|
| None | 5.0, 7.0, 10.3 |
| `tenant` | 33, 23, **55** |
| `thief` | **164, 75, 52** |

## Capacity

At ffa6397, two separate 8-core machines each ran the two modes alternately, with the flags below but for `--workers 2 --rate 3000 --duration 170s`. The nodes had three cores and the rest had five.
The figures are the highest rates held, in the order run, with the seconds of CPU that the host took away in brackets.

| | No credentials | TLS, grants and quotas |
|---|---|---|
| First machine | 2,132 (111), 2,238 (65), 2,826 (1) | 1,812 (104), 2,536 (12), 2,190 (1) |
| Second machine | 2,767 (127), 4,604 (2) | 1,726 (217), 2,109 (8), 2,872 (2) |

The medians are 2,767 and 2,150. The load generator also pays for TLS and signs every grant, and we did not check whether it was the limit.

### An earlier try, which was too short

```sh
TMPDIR=/dev/shm taskset -c 3-15 bin/tidemark-lab bench --node-cores 0-2 --clients 200 --workers 4 \
    --layers 200000 --working-set 20000 --holds 10000 --rate 5000 --find-capacity --duration 49s    # and with --grants
```

The build had all changes of d76ae20. The three nodes shared three cores, and their disks were in memory, so their CPU was the limit. Two clusters ran at a
time, and the two modes ran alternately, three times each. No run had a miss at its final rate, or a wrong answer.

| | No credentials | TLS, grants and quotas |
|---|---|---|
| Highest rate held for 7 s | 2,405, 2,654, 3,005, 3,553 | 1,855, 2,831, 2,989, 2,989, 3,088 |
| Searches that ran out of time with none held | 2 | 1 |
| Searches that held their first step, of 5,000 for 1 s | 4 of 6 | 1 of 6 |

The medians are 2,830 and 2,989, but these searches are a quarter of the usual length, and too short to show a difference of 10%. The last row suggests that there is a cost.

At a fixed 5,000 references a second on a busy machine, d76ae20's nodes used 46.3, 45.7 and 42.8 s of CPU in 12 s with no credentials, and 49.7, 47.6 and 38.2 s
with them, alternately. The last of those was starved, and did not hold the rate. The first two pairs cost 7% and 4%, where the full mark, which never rests, is part of both totals.
In a profile, TLS, grants, quotas and admission together were about a tenth of a node's time.
