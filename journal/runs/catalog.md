# The catalog's benchmarks

[workload.md](../../lab/bench/README.md) says what is sent, and what it means for a rate to be **held**. Every run went through the public API, with three replicas and real syncs, and every answer was checked.
No run that finished reported a wrong answer. All but 100,033 of each catalog's rows were synthetic. [vm-benchmark.md](vm.md) has the times of resuming and checkpointing a VM, and
[the journal](../earlier-benchmarks.md) has the results of earlier commits.

**Read the figures for separate machines as single runs on noisy hardware.** The machines were virtual, and their traffic went through tunnels that use their own cores. Their hosts took up to 4.5 of a machine's 8 cores
for minutes at a time, so most faults met a cluster in which another machine was already slow. All runs are from 2027-01-05.

## What the fixes cost

The other sections are from before [the fixes of the bugs](../bugs/README.md) that were found in 1d1ce3a. Here, that commit and a later one ran alternately, three times each, on an otherwise idle 32-core virtual machine on a shared host.
The later commit was f726720 for the catalog, and ecb1c2d for the VM. Each figure is the median of the runs, with their range. Nothing was tuned, and no run of the catalog reported a wrong answer.

| | 1d1ce3a | With the fixes |
|---|--:|--:|
| At 8,000 references a second, during sweeps: runs that held the rate | 3 of 3 | **2 of 3** |
| A pin's p50, in ms | 6.7 (6.5 to 8.1) | 8.2 (7.8 to 12.7) |
| A pin's p99, in ms; the target is 50 | 11.3 (11.1 to 23.6) | 20.1 (14.0 to **52.5**) |
| The same in the worst 10 s | 11.7 (11.3 to 42.5) | 25.2 (14.7 to **108.5**) |
| Reclamation's p99, in s | 1.3 in each run | 2.5 in each run |
| The nodes' cores | 8.2 (7.9 to 8.5) | 9.0 (9.0 to 9.2) |
| Capacity, in references a second | 18,306 (15,987 to 19,011) | 14,660, 15,226, and **one search that found none** |
| A VM's pause with 10 MiB changed, in ms | 5.2 (4.6 to 6.1) | 9.2 (7.3 to 9.7) |
| The same with 100 MiB | 18 (16 to 19) | 26 (26 to 28) |
| The same for the first checkpoint after a boot | 76 (70 to 80) | 91 (85 to 95) |

- **One run with the fixes missed the target for pins.** The machine's processors together waited 553 s for the host's during it, and 100 and 128 s in the other two. For 1d1ce3a they waited 357, 12 and 16 s.
  So the host was busier for the later commit, and these runs cannot tell how much of the longer p99 is due to the fixes.
- **The capacity fell by about a fifth,** going by the two searches that found one. The third was the only search of the six to try 48,000 a second. Its long steps at 24,000, 22,857 and 20,732 then all had a p99 of 5 s, and it was stopped
  at our limit of 165 s. Those rates are all above the capacity, so that is no sign of a lasting collapse.
- **The cluster recovers from an overload.** To see that, the search was changed to take fixed steps: 8,000 a second, 48,000 twice for 2 s, and 8,000 twice more, with 500,000 layers. 1d1ce3a and 5afa8e0 ran alternately, three times each.
  All six runs held every step at 8,000. In the first step after the overload, a pin's p99 was 11.0 ms (10.9 to 11.3) at 1d1ce3a, and 12.6 ms (12.3 to 13.8) with the fixes.
  The overload itself was worse with the fixes: 16,000 to 22,000 calls of each step missed their deadline of 5 s, where at most 30 did at 1d1ce3a.
- A VM's run is the median of three checkpoints of each size. The first run of each commit reached our limit of 85 s after its last measurement, and is counted. With the fixes, the guest often had up to 12 MiB more dirty memory.

The run at 8,000 a second was repeated in the same way at 54b316c, after a second set of fixes. All six runs held the rate.

| | 1d1ce3a | 54b316c |
|---|--:|--:|
| A pin's p50, in ms | 6.4 (6.3 to 7.7) | 7.4 (7.1 to 10.4) |
| A pin's p99, in ms; the target is 50 | 10.8 (10.7 to 16.9) | 13.5 (11.9 to 30.2) |
| The same in the worst 10 s | 12.2 (11.3 to 44.0) | 20.4 (13.1 to **50.9**) |
| A publish's p99, in ms | 27.9 (26.5 to 40.4) | 42.2 (39.7 to 88.1) |
| The nodes' cores | 7.4 (7.4 to 8.3) | 9.2 (8.8 to 9.5) |

The highest figures of each commit are from its first run, when the machine's processors waited 274 and 399 s for the host's. In the other four runs they waited 6 to 66 s.
The capacity and a VM's pause were not measured again, and nor was what retention now reads before it deletes.

It was repeated again at 83f75bf, where other nodes witness each seal, with half as many layers and for half as long. All six runs held the rate.

| | 1d1ce3a | 83f75bf |
|---|--:|--:|
| A pin's p50, in ms | 6.5 (6.3 to 7.3) | 7.1 (7.0 to 7.8) |
| A pin's p99, in ms; the target is 50 | 11.1 (10.7 to 19.2) | 12.5 (11.8 to 15.6) |
| The same in the worst 10 s | 11.3 (10.9 to 39.2) | 12.9 (12.3 to 18.3) |
| A publish's p99, in ms | 25.9 (25.0 to 46.3) | 40.2 (39.9 to 49.2) |
| The p99 of reclaiming a layer, in s | 1.3 | 2.5 |
| The nodes' cores | 7.6 (7.4 to 8.0) | 11.0 (10.8 to 11.0) |

The same runs were made after the last fix, at 9264d81. All six held the rate.

| | 1d1ce3a | 9264d81 |
|---|--:|--:|
| A pin's p99, in ms; the target is 50 | 12.4 (12.2 to 14.5) | 15.7 (14.5 to 22.3) |
| A publish's p99, in ms | 30.8 (29.3 to 34.8) | 51.5 (48.1 to 75.3) |
| The nodes' cores | 8.5 (8.3 to 8.5) | 11.5 (11.5 to 11.6) |

```sh
make lab
run() {
    dir=$(mktemp -d)
    objects=$(mktemp -d -p /dev/shm)
    ln -s $objects $dir/store1
    bin/tidemark-lab bench --layers 2000000 --working-set 20000 --workers 8 --dir $dir "$@"
    rm -rf $dir $objects
}
run --rate 8000 --warmup 10s --duration 60s
run --rate 12000 --find-capacity --duration 84s    # a long step is 12 s
make bench-vm ARGS="-generations 1 -rounds 3 pause"
```

The catalog had three replicas with real syncs, and its store kept the objects in memory. We did not measure a store on a disk, one replica, PostgreSQL, TLS, faults, separate machines, a larger catalog,
a load that outlasts the token window, resumes, a volume's disk, or any later commit.

## Against the targets

Unless a row says otherwise, it is for six 8-core machines with 200 million rows, page cache for about half of them, and 2,000 clients with their own connections. Their capacity was about 26,000 references a second.

| | Target | Measured | Commit | |
|---|---|---|---|---|
| A severely slow disk or lossy network | p99 under 50 ms in every 10 s, from 5 s on | 38 and 47 ms; 2,146 and 178; 62 and 46 | 1a0a8f6; 527849f; ffa6397 | **Missed** in two runs of three |
| A severely slow network or starved CPU | the same | 463 and 54 ms; 319 and over 5,000; 57 and 69 | the same | **Missed** |
| The same four, mild | the same | 109 to 881 ms, with 74 to 124 between them | 527849f | **Missed** |
| All eight, on one machine | the same | 35 ms at worst | cf6b062 | Met |
| Killed, frozen or cut off | slowest pin under 500 ms | 627 ms to over 5 s; 623 ms to over 5 s; 1.3 s to over 5 s | 1a0a8f6 to ffa6397 | **Missed** |
| The same, on one machine | | 334, 315 and 281 ms | b60199e | Met |
| A rolling restart | slowest pin under 100 ms | 324 to 1,090 ms, and over 5 s with only 3 s between nodes. On one machine, 44 and 97 ms. | 1a0a8f6 to ffa6397 | **Missed** |
| A restart beside a dead node, on one machine | serves within 2 s | 0.6 and 1.3 s; 2.4 to 2.7 s when the machine was starved | b60199e; cf6b062 | Met |
| All nodes killed and started | p99 under 50 ms within 5 s | Calls missed their deadline for 5 to 30 s, and once until the load ended. On one machine it was met. | 1a0a8f6 to ffa6397 | **Missed** |
| A machine lost for good at 80% of capacity | the rate is held | At 21,000 a second, 36,000 calls missed in the 10 s after the kill. Then nearly all were served, at a p99 of 55 to 134 ms and once 2.5 s. | ffa6397 | **Missed** |
| Capacity | 1.5 times that of 8dea747 | **0.82 times,** alternately on one machine. At 18,000 a second, the later ad0b50d used 14% more CPU than 8dea747. The two were not alternated on six machines. | cf67bd0 | **Missed** |
| The nodes' CPU at 8,000 a second | 10 cores | 12.7 | f1d9adb | **Missed** |
| Their CPU at capacity | 0.47 ms a reference | 0.62 ms at 36,000 a second, held for 20 s | f1d9adb | **Missed** |
| Pins of one snapshot | 40,000 a second | 2,000 clients collapsed it. From 8 clients all were served, at a p99 of 0.9 s. On one machine, 20,000 were held by ID and by name. | before 2ad0075; f1d9adb; a8be79c | **Missed** |
| A purge of a million real layers, on three nodes at 8,000 a second | 20,000 layers a second, p99 under 50 ms | 41,570 a second, at a pin p99 of 24 ms | f1d9adb | Met |
| 5% and 50% of DELETE replies lost, on one machine | the backlog does not grow | Reclamation's p99 was 1.3 s in all six runs | 272d8c9 | Met |
| A tenth of sixty machines starved, another tenth each minute, at 40,000 a second | p99 under 50 ms | About 4 s in the first 10 s of each minute, and then 155 to 440 ms | ffa6397 | **Missed** |
| An idle node of sixty | 0.25 cores | 0.54 (0.40 at least), while the last run's holders were still being fenced | ffa6397 | **Missed** |
| Connections, with 20,000 hosts and sixty nodes | under 5,000 on a node | 1,858 to 2,273 | ffa6397 | Met |
| 2 billion rows on sixty machines, with 20,000 clients | 80,000 a second for ten minutes, through a kill | 20,000 a second through a kill, at a p99 of 42 ms for pins and 61 for adds | ffa6397 | **Missed** |

## Six machines

```sh
tidemark-lab bench load --cluster c.json --layers 200000000        # 195 and 213 s
tidemark-lab bench --cluster c.json --rate 16000 --clients 2000 --read-share 0.002 --part 1/6 --start-at TIME --out 1.json
```

There were 18 shards, with full marks back to back, four stores in memory, and six load machines. A tenth of the usual share of holds read their chains, because the stores would otherwise have been the limit.

| Commit | Rate | Pin p50, p99 in ms | The nodes' cores | |
|---|--:|--:|--:|---|
| f1d9adb | 8,000 | p99 16 | 12.7 | Held |
| ac70e17 | 20,000 | 8.6, 21 | 16.9 | For 40 s after the load, with little taken by the hosts |
| f1d9adb | 24,000 | p99 26 | 19.6 | Held for 20 s. Once tokens expire, the p99 was 35 to 59. |
| f1d9adb | 36,000 | p99 38 | 22.4 | Held for 20 s |
| f1d9adb | 48,000 | p99 244 | | All served |
| ffa6397 | 18,000 | 12, 55 | 21.1 | **Not held,** after an hour of overloads and crashes, and 20 s after a rolling restart |

This is every severe fault in turn, at 1a0a8f6 and 16,000 a second. The hosts took 1 to 4 cores from one machine for most of the run, and the frozen machine led no shard at that moment.

![Pin latency through each fault](results/six-faults.svg)

These are failovers at ac70e17 and 20,000 a second, after that machine had been replaced.

![Pin latency through restarts, a partition and a kill](results/six-failovers.svg)

The second run of all faults was of 527849f, a build without cgo that was then given up. It fell into an overload that outlasted its load, so it has no merged result, and its figures are those of one load machine in six.
The SDK has since been changed to prevent that. The third run, of ffa6397 on fresh machines at 16,000 a second, recovered from every fault within about 15 s. It left out the mild faults and the crash of all nodes.
Its p99 before the first fault was already over 40 ms, with the hosts taking 1 to 3 cores from half of the machines.

![Pin latency through each fault, at ffa6397](results/six-final.svg)

The same cluster then lost a machine for good, at 21,000 a second. That rate was not held before the kill either, and the run ended without checking that all rebuilds had finished.

![Pin latency through a kill and its rebuilds](results/six-lost.svg)

### What limits it

- **A new leader's cache is cold.** A new leader is elected within 0.2 s, and a slow node hands over within 2 to 3 s. But the node that takes over then reads thousands of blocks a second, and its readers
  [queue for the locks of Pebble's cache](../cache-without-cgo.md). That is the next bottleneck, and the likely cause of most misses above, since the same faults meet their targets on one machine, where all rows are cached.
- **On one machine, with all rows cached, the code is slower near its limit than 8dea747 was.** The cause has not been looked for.
- **An overloaded node serves less than its capacity,** because each call has a goroutine before it is refused.
- **The profile is otherwise flat.** Point reads of rows take 18% of a node's CPU, scans 16% (over a third of that for marks and bucket scans), system calls 15%, and allocation 7%.

## Sixty machines

Sixty 4-core machines had 180 shards and 2 billion rows, which loaded in 669 s. There were four stores and 24 load machines, with 20,000 clients in all, and 95% of references were pins. Marks rested for the default five minutes.
The commit was ffa6397, and each row is one run.

| Rate | Length | Pin p99 in ms | Add p99 in ms | A typical node's cores | |
|--:|--:|--:|--:|--:|---|
| 20,000 | 60 s | 42 | 61 | 1.5 | No call missed. A node was killed after 40 s, and the slowest pin took 457 ms. **Not held,** because of the adds. |
| 40,000 | 40 s | 111 to 141 | 129 to 162 | 1.6 | All were served. These are the 10 s windows of two load machines. Then the tenths were starved. |

80,000 a second was not tried at this commit, since half of it was not held. An earlier try, at f1d9adb with twelve load machines, collapsed while its clients were connecting.

**So sixty small machines hold no more than six large ones.** They no longer collapse, and a killed one is hardly felt. But a node used nearly as much CPU at 20,000 a second as at 40,000, so most of its work does not depend on the
load. With the tunnels, three of its four cores were busy. We took no profile here, so it is not known how that divides among marks, bucket scans, gossip and the relaying of five calls in six.

Fencing all 20,000 holders at once takes a call from each to each shard, and had not finished after three minutes.

## Elsewhere

- [The final commit against 8dea747, the baseline and PostgreSQL](against-earlier.md), alternately on one machine.
- [The grid of faults on one machine](../../lab/bench/README.md#the-grid-of-faults), which `make grid` repeats.
- [What TLS, grants and quotas cost, and floods by another tenant](tenants.md).
- [PostgreSQL as the engine, and containerd](peers.md), [push and restore](files.md), [clients without the SDK](results/stock-clients.md) and
  [the first block of a lazy restore](results/first-block.md). Each names the earlier commit that it measured.
