# Resuming and checkpointing a real VM

Unless a table says otherwise, the results are from commit c9eb123, on a machine that ran nothing but the benchmark. Layers were encrypted, as they are by default. The figures are medians of
paired rounds, with their ranges. [results/vm.md](results/vm.md) has every value, and [the journal](../cold-resumes.md) has earlier results and says where the time goes.

## A long-running VM

The guest has written 2 GiB before these checkpoints. Each cell has one figure for each run, and the two versions ran in turn on a shared machine. A third run of 1eaaa134 did not finish in time.

| | 1eaaa134 | f3658851 | Must |
|---|--:|--:|--:|
| 10 MiB: the pause, ms | 327; 212 | 13; 14; 10 | 20 |
| Until durable, s | 3.4; 2.5 | 0.26; 0.30; 0.22 | 0.3 |
| The agent's CPU, s | 6.0; 4.5 | 0.30; **0.32**; 0.25 | 0.3 |
| A turn with git and Python: the pause, ms | 534; 216 | 13; 18; 12 | |
| Until durable, s | 4.0; 2.5 | 0.21; 0.31; 0.17 | |
| 1 GiB: the pause, ms | 539; 245 | 12; 15; 9 | 30 |
| Until durable, s | 9.3; 5.8 | **3.7**; **4.2**; 2.8 | 3 |
| The guest's time to change that GiB, s | 0.30; 0.27 | 0.67; 1.11; 0.57 | |

The last row is the price of tracking: the first write to a page after a checkpoint takes a fault.

```sh
make build guest && go run ./lab/benchvm -rounds 3 long    # -other PROGRAM times another version
```

## Against the targets

| | Rounds | Must | Aim | Measured | |
|---|--:|---|---|---|---|
| Cold, until the first answer (the floor is 0.16 s) | 25 | + 0.25 s | + 0.1 s | + 0.18 s (0.10 to 1.20) | Reached; aim missed |
| Cold, until a command seen before is done (1.8 s) | 25 | + 0.8 s | + 0.3 s | + 0.24 s (−1.08 to 1.66) | Aim reached, within the noise |
| Cold, until a new command is done (2.0 s) | 25 | + 0.8 s | + 0.3 s | + 0.71 s (0.17 to 1.45) | **Reached, barely** |
| Cold, until a disk-heavy command is done (7.0 s) | 25 | | | + 2.3 s (−3.2 to 4.5) | |
| 20 cold resumes at once: first answer (0.47 s) | 12 | + 1.5 s | + 0.5 s | + 1.15 s (0.86 to 1.36) | Reached; aim missed |
| The same, until a new command is done (8.4 s) | 12 | 2 times | 1.3 | 1.58 (1.03 to 1.98) | Reached; aim missed |
| A command after the VM's clean pages were evicted | 18 | 2.5 times | 1.5 | 1.17 (0.87 to 1.37) | Aim reached |
| Store requests for a small checkpoint | 350 | 4 | 2 | 2 (2 to 18); 2.4 on average with merges | Aim reached |
| 50 forks: bytes fetched, against one's 306 MiB | 10 | 1.5 times | 1.1 | 1.00 (1.00 to 1.00) | Aim reached |
| Guest disk, cached: reads of 1 MiB | 18 | 50% | 80% | 104% (83 to 151) | Aim reached |
| Reads of 4 KiB | 18 | 50% | 80% | 94% (79 to 132) | Aim reached |
| Writes of 1 MiB | 18 | 50% | 80% | 55% (28 to 109) | **Reached, barely** |
| Writes of 4 KiB | 18 | 50% | 80% | 73% (58 to 98) | Reached; aim missed |
| The agent's resident memory, with 20 volumes that are checkpointed at once | 3 | 1 GiB | | 825 MiB (825 to 835) | Reached |

[Thousands of checkpoints](generations.md) has the targets for stored bytes, uploads and the last resume of a long-lived sandbox.

- **A new command** was more than 0.8 s above the floor in 11 rounds of 25. The medians of the five runs were 1.06, 0.93, 0.73, 0.57 and 0.45 s, and the first two runs shared the physical machine with busy neighbours. The first answer was more than 0.25 s above the floor in 8 rounds.
- **Large writes** are at the edge of their target. Twelve more rounds without encryption, which writes do not involve, gave 49.9%. On an overloaded machine we saw 23 to 45%.
- A checkpoint's requests include those of any merge that ran at the same time. Nine of the 350 had more than 4.
- Of the agent's memory, 640 MiB are its own. The rest is mapped files, such as those that take captured pages.

## What encryption costs

Encryption must cost these figures less than 10%. The resumes ran with and without it at the same time, on cores that were swapped after each run. The other scenarios alternated from run to run, with 8 or 12 rounds in the clear.

| | Encrypted | In the clear | Difference |
|---|--:|--:|--:|
| Cold, until the first answer | 0.34 s | 0.38 s | −10% |
| Until a command seen before is done | 2.06 s | 2.08 s | −1% |
| Until a new command is done | 2.68 s | 2.66 s | +1% |
| Until a disk-heavy command is done | 9.10 s | 8.98 s | +1% |
| 20 at once: first answer | 1.64 s | 1.57 s | +4% |
| 20 at once: a new command | 13.6 s | 13.1 s | +4% |
| 20 at once: the agent's processor time | 19.0 s | 18.4 s | +3% |
| A command after eviction, over its usual time | 1.17 | 1.16 | +1% |
| The pause, with 10 and 100 MiB dirty | 6.3 and 24.8 ms | 6.2 and 25.0 ms | +3% and −1% |
| Until those checkpoints are durable | 0.33 and 1.14 s | 0.35 and 1.17 s | −5% and −2% |

No time grew by more than 4%. Encryption cannot speed anything up, so the negative figures show the noise, which is up to 10%. A cached disk is not decrypted again,
and its four figures differed by up to 10% in both directions. In a profile of the crowd, decrypting took about 1% of the agent's samples.

## Beside other tools

The times are medians of the same 15 generations, with their ranges, except that a volume's resumes are those of the first table. The other tools need the VM stopped while they save, and a whole restore before it can start.

| | The VM is stopped for | Uploaded, MiB | Cold, until the first answer | Until the seen command is done |
|---|--:|--:|--:|--:|
| The floor | | | 0.16 s | 1.8 s |
| A volume | 7.8 ms (6.7 to 13.5) | 4.0 (2.2 to 10.3) | 0.34 s (0.24 to 1.34) | 2.1 s (1.5 to 3.1) |
| `push` and `restore` | 0.76 s (0.65 to 1.27) | 4.0 (2.2 to 10.3) | 1.7 s (1.3 to 3.1) | 3.2 s (2.7 to 4.9) |
| restic 0.14, with 32 connections | 3.3 s (2.8 to 5.6) | 30 (25 to 43) | 4.1 s (3.6 to 5.5) | 5.9 s (5.0 to 7.1) |
| `tar` and zstd, as one stream | 7.9 s (7.4 to 10.4) | 382 (375 to 386) | 6.7 s (4.8 to 11.3) | 8.1 s (6.2 to 13.6) |

The uploads are those of ten other generations, counted at commit 2bf23ba on a shared machine. The agent and `push` upload the same blocks, to within 0.02 MiB.

## How it is measured

`make bench-vm` runs everything, and `make bench-vm ARGS="-rounds 3 resume pause"` runs some scenarios. `-other PROGRAM` measures another version, and `bin/benchvm -help` lists the other options.

**The guest** is Debian with 1 GiB of memory, under QEMU's emulation. A Python service in it keeps a heap of 256 MiB, 128 MiB of data files and a git repository. Between checkpoints it does a seeded choice of edits, commits, compilations, searches and database writes. About 640 MiB of its memory is in use. Emulation makes the guest several times slower than KVM would, which hides part of every cost that runs beside it. Expect worse ratios under KVM, and about the same differences in waiting for the store.

**The store** is the local one, behind a proxy that delays each request by 20 ms and limits each stream to 100 MB/s. The agent and the VMs share four cores, or six for the crowd. The catalog, the store and the proxy run on others. Several scenarios ran side by side, each on its own cores.

**The floor** is the same snapshot, restored to local files that are in the page cache. **Cold** is a new agent with an empty cache, and a snapshot whose working sets come from earlier generations, each of which lived on another host. Its time runs from the call that opens the volume, and includes starting `tidemark volume qemu`. The floor and the cold resume take turns to go first.

**Every answer is checked.** A timed command must print what it printed on the floor. Once in each round of `resume`, both guests verify their heap, and every file that they wrote both in their page cache and on the disk, and must give the same digest.

| Scenario | What it does |
|---|---|
| `long` | The main case. A guest of 4 GiB is resumed from a template, and writes 2 GiB. Before each checkpoint it changes 10 MiB, works with git, Python and SQLite, or changes 1 GiB. The last snapshot is verified on another host. |
| `resume` | Resumes a new generation in each round, once for each of three commands. The *seen* one ran in every earlier generation, and the *new* one in none. The *disk-heavy* one reads thousands of small files and 64 MiB that the guest has not cached, and writes 28 MiB. |
| `evict` | Times the seen command, has the kernel drop the memory file's pages, confirms that it did, and times it again. |
| `disk` | Times the guest's direct I/O on blocks that the host has: 128 MiB in blocks of 1 MiB, and 2,000 blocks of 4 KiB at random. Neither side passes flushes on. |
| `pause` | Resumes a VM, has it change 10 or 100 MiB, and checkpoints it. The pause runs from before `stop` to the answer to `cont`. The same change is also saved by stopping the VM for a `push`. |
| `requests` | Makes 70 small checkpoints in a row, and counts the requests for layers by the host and by the nodes, merges included. |
| `forks` | Compares the bytes that a cold host fetches for 1 and for 50 forks, until it is quiet. |
| `crowd` | Resumes 20 sandboxes at once that have no layer in common, and takes the median VM of each round. The rounds use the same 20 snapshots, and the floor's disks get a qcow2 overlay. At the end all 20 change 100 MiB and are checkpointed at once, for the agent's memory. |
| `age` | Takes `-checkpoints` checkpoints and keeps only the newest, moving to a new host after each hundred. It then compares cold resumes of the last snapshot and the first. |
| `others` | Saves and restores each generation's files with `push`, with restic, and as one `tar` archive compressed by zstd, all through the same proxy. |

## A long-running VM, when tracking was new

The guest has written 2 GiB before these checkpoints. Each cell has one figure for each run, and the two versions ran in turn on a shared machine. A third run of 1eaaa134 did not finish in time.

| | 1eaaa134 | f3658851 | Must |
|---|--:|--:|--:|
| 10 MiB: the pause, ms | 327; 212 | 13; 14; 10 | 20 |
| Until durable, s | 3.4; 2.5 | 0.26; 0.30; 0.22 | 0.3 |
| The agent's CPU, s | 6.0; 4.5 | 0.30; **0.32**; 0.25 | 0.3 |
| A turn with git and Python: the pause, ms | 534; 216 | 13; 18; 12 | |
| Until durable, s | 4.0; 2.5 | 0.21; 0.31; 0.17 | |
| 1 GiB: the pause, ms | 539; 245 | 12; 15; 9 | 30 |
| Until durable, s | 9.3; 5.8 | **3.7**; **4.2**; 2.8 | 3 |
| The guest's time to change that GiB, s | 0.30; 0.27 | 0.67; 1.11; 0.57 | |

The last row is the price of tracking: the first write to a page after a checkpoint takes a fault.

```sh
make build guest && go run ./lab/benchvm -rounds 3 long    # -other PROGRAM times another version
```
