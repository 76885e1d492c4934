# Crowds, herds and disks alone

When 2,000 hosts resumed one snapshot, each request backed off by itself, and the store refused 14 for each that it served. Every host also began to fill its cache at once, a megabyte at a time.
And a volume with no memory file got no prefetching, because that state was kept for each memory file.

All runs below had a store 20 ms away, and shared five cores with other tests. They are `TestMeasureAHerd` and `TestMeasureColdRandomReadsOfADisk` in `internal/agent`, with the tag `large`.

## A herd

Eight hosts get their share of S3's limit, which is 22 requests a second for each prefix. The guest is a stand-in that reads 3 MiB, all within a scattered working set of 24 MiB. Each row is one run.

| | First answers | Served | Refused |
|---|--:|--:|--:|
| 9613ef3d | 124 to 190 s | 4,212 | 139,338 |
| One window for the host, and a later fill | 67 to 130 s | 2,896 | 3,324 |
| Also a working set that is stored together, in parts under eight prefixes | 0.9 to 3.8 s | 406 | 186 |

So the window spares the store, but the time depends on how few requests a resume needs. A real guest also faults outside its working set, and will take longer.
The limit allows a burst of one second, which flatters the last row.

These designs for the window were rejected by reasoning, and were not built.

| Option | Why not |
|---|---|
| Limit the requests under way | One at a time is still 50 a second, and a host's share is under 3. |
| Add one for each success | One success would undo 26 refusals. |
| Pace first tries too | S3 limits each prefix, so a herd on one snapshot would delay the faults of every other VM. |
| Pace a prefetch after it has claimed its pages | A fault on one of them would wait behind it. |

## A disk alone

2,000 cold random reads of 256 MiB took 27.7 to 29.9 s and about 820 requests. They now take 2.1 to 2.2 s and about 140, in three runs each. That misses the target of 2 s on these cores. Two later runs of the same prefetching, on three cores that ran no other test, took 1.43 and 1.46 s.
The state is now kept for each volume, and follows its present chain. Before, it fetched from the chain of the memory file, which a merge makes useless.

## The fill

It now waits five seconds, and asks for up to 8 MiB at a time. A fault that meets such a request may wait 100 ms for it. The delay was not tuned, and its cost to a VM's first new command was not measured.

## Holes

A hole in a file that is mapped for writing may hide a store that is still in the page cache, and `cp` would drop it. Such a file shows no holes.
`push --diff` of a volume's file had been harmless, since it had no holes. It would now keep the parent's bytes where the volume has zeros, so `push` takes every file of a volume as whole.

## A real guest's cold resume

These runs of `make bench-vm` put the agent, the guests, three nodes, the store and its proxy on **three** cores, at a load of 70 to 160. The targets are for four cores of the host's own, so the times are upper bounds.

| | Rounds | Before | After | Must |
|---|--:|--:|--:|--:|
| A template's first answer, above local files, s | 6; 4 | 0.19 (0.15 to 0.26) | 0.14 (0.11 to 0.16) | 0.12 |
| GETs until a command that it has seen is done | | 42 to 64 | 91 | 120 |
| GETs until a new command is done | 5; 1 | 112 to 142 | 124 | 120 |
| GETs until the fill has ended | 1; 1 | 284 | 233 | |
| A move's downtime, s; of that until durable | 1 | 0.75; 0.34 | Not run | 0.7 |

Each run has another template, so the counts are not paired. The run with the later counts met a slower machine, and its first answers were 0.30 and 0.44 s above the floor.

A log of each request, fault and step showed where a template's 0.19 s went.

| Step | ms | What was done, and its gain |
|---|--:|---|
| The pin | 55 | **The benchmark was wrong.** It resumed just after the agent had registered, so the pin waited for the agent's ticket. It now lets the agent finish starting, and the pin takes 10 to 15 ms. That is most of the table's gain, and none for users. |
| Fetching and decoding the indexes | 40 | Nothing. It is one round trip. |
| Starting `volume qemu`, until QEMU runs | 70 to 80 | The agent decoded on all cores at a higher priority. One file now gets half of them. That gave 50 to 85 ms, which is within the noise. |
| QEMU's read of the disk's first sector | 27 to 31 | It is now fetched with the working set, and the wait is gone from the log. |

**The rest of the miss** is the pin, that round trip, and two starts of a program that takes 20 ms of processor time to start. QEMU 8.2 and later need only one.

**GETs.** A new command's faults fetched whole megabytes of the base image. They now fetch units of 2 MiB, within the same bound. That run fetched 85 MiB, where earlier ones had 72 to 81.
About 30 of its 124 GETs, and of its 91, were small ones for reading ahead of a guest that swept through a few megabytes. Without such a sweep, 112 was the count before. Widening those requests is the next step.

**The move** had 72 ms of loading sums, which [are gone](durable-sooner.md#a-long-running-vm-step-by-step). Warming its 2 GiB took 5.4 s, while the VM ran.

## A real crowd

Six unrelated sandboxes answered 1.5 s after local files did, and the median of 15 took 5.7 s in all under `perf`. **So 20 will miss the must of 0.9 s,** though we could not run them on four cores.
The cores are full. Until that median, the agent took 6.3 processor seconds, the QEMUs 4.1, and the nodes, the store and its proxy 3.9.
Of the agent's, 30% went to verifying and decoding working sets, 17% to fetching and caching, 9% to pushing and 4% to reading page tables.

The cause is that an ordinary checkpoint's working set is scattered. Each sandbox fetched about 22 MB until its first stage was loaded, where a template's first stage is 8 MB, and each page needs its whole chunk decoded.

I guessed that a first stage of 8 MiB instead of 24 would help, since sets are now exact. It fetched 15 MB, and the answers were 1.41 and 1.56 s above the floor, against 1.58 and 1.37 in turn.
The second stage's fetch then began before the VMs ran, as it did before. That trial is `lab/alternatives/small-first-stage`.
Two options were not tried: delaying that fetch on a busy host, and gathering the first few megabytes of the set in each sandbox's last checkpoint, which costs storage.
