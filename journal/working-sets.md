# Working sets: a list of pages, and no copy of them

## The problem

A VM that resumes on a cold host waits for the store at each page fault, one after another. With 20 ms to
the store and nothing fetched ahead, the guest of `make bench-vm` gave its first answer after 6.1 s and finished
a command after 17 s. From local files those take 0.13 and 1.1 s. [docs/internals/resume.md](../docs/internals/resume.md)
says what we built. This is why.

**All times here come from a machine that other work was loading**, with load averages of 60 to 800 on 32 cores, and
the floor itself moved by a factor of two. Counts of requests and bytes are reliable. Differences in time of
less than about a third are not, and nothing below was decided on one.

## A copy of the pages, or only their list

The plan was to store the working set's pages a second time, contiguously, so that a few large requests fetch
them. That plan was made when chunks had 256 KiB. They now have 64 KiB, which is also the window in which the
kernel maps cached pages around a fault. So a set that is learnt from page tables is made largely of whole chunks, and
a list of page numbers may do. We built both. The copy is in commit 33095cd (`--copy-working-sets`), where each of its
pages is checked against the chain's sums, and a stale one is fetched from its chunk.

The copy had the first 32 MiB, and was written by the snapshot's own checkpoint, which is its best case.
These are three alternating rounds on one snapshot, on four cores. The totals include the fill.

| | With the copy | The list alone | The floor |
|---|--:|--:|--:|
| First answer, s (six runs) | 0.27 to 0.44 | 0.28 to 0.46 | 0.12 to 0.18 |
| A command seen before, s | 2.19, 2.39, 2.34 | 2.17, 3.40, 2.02 | 1.67, 1.63, 1.29 |
| A new command, s | 2.75, 3.08, 2.41 | 2.79, 3.42, 2.67 | 2.18, 2.60, 1.69 |
| Requests | 710 to 721 | 735 to 748 | |
| MiB fetched | 317 to 319 | 309 to 311 | |
| Stored for each rewrite | 32 MiB before compression | 3 to 6 KB | |

With ten resumes at once on three cores, the first answer took 2.0, 1.7 and 3.0 s with the copy, and 3.0, 1.8 and 2.7 s in
the neighbouring runs without it. The copy saves about 25 requests, and may save a little time: it won all three rounds of the
new command, by 0.05 to 0.34 s. It fetches 8 MiB more, because the fill gets the same pages again.

We kept the list. It is so small that it can be rewritten whenever it has changed, so it is never many generations
old. It adds nothing to the bytes that a sandbox stores or uploads. And it cannot be wrong: the pages come from the
mapped file's own chain, through the same verified path as a fault's, so there is no rule about stale pages, merges or
hostile writers to get right. The chains were 7 layers deep here. At depth 40 the pages lie in more chunks, and we did not
measure that.

## Learning

Pushed pages do not fault, so faults cannot teach the next generation, and page tables must. The agent scans
them at intervals of a quarter of the process's age, and at least 20 ms. Within one scan the order is by address. It finds the
VMM as the process that opened one of the volume's *own* files and maps its memory. The memory file would
be the obvious thing to watch, but forks share it, and one fork's checkpoint would then tell what another had touched.

A generation of this guest touches 12,000 to 18,000 pages. With the inherited ones behind them, the set had 25,000 after four generations.
The inherited ones matter, because the guest's free pages and its other commands are among them.

## How large the first stage is

A first answer touches 3.4 MiB, so we guessed that 8 MiB would cover it. That was wrong. The kernel maps up to 16 cached pages for
each one that is touched, and page tables do not tell them apart. We loaded only a first stage, with nothing else fetched ahead,
on two snapshots. The requests are those until a trivial command was done.

| First stage | First answer, s | Requests |
|---|--:|--:|
| 8 MiB | 1.33, 0.92 | 221, 297 |
| 12 MiB | 1.13, 0.62 | 217, 232 |
| 16 MiB | 0.75, 0.22 | 173, 182 |
| 24 MiB | 0.41, 0.27 | 112, 98 |

So the first stage has 24 MiB. A lone resume hid the mistake, because its second stage arrived while QEMU was still
starting. All other figures here were taken with stages that ended at 8 and 32 MiB, unless they say otherwise.

## What else is fetched

Single runs of the new command, whose floor was about 1.3 s:

| | Done, s | MiB |
|---|--:|--:|
| Working set alone | 4.0 | 59 |
| And the 512 KiB around each miss | 3.4 | 59 |
| And the 2 MiB around each miss | 2.9 | 66 |
| Working set and fill, with nothing around a miss | 3.0 | 307 |
| Working set, 2 MiB around each miss, and fill | 2.3 | 307 |

Fetching around a miss is cheap because the guest allocates pages in runs. Disks get it too. A command that reads
thousands of small files took 34 s with nothing fetched ahead (floor 4), and 11 s with all of the above (floor 7).

The fill leaves its bytes compressed. Pushing them too would put a whole GiB in the page cache for each VM, and we did not build
that. A trace of one new command had 575 faults that found their chunk on disk, which took 91 ms together in the agent.

After the kernel had evicted every clean page, a command took 1.36 times its usual time, with each fault pushing its chunk (one run).
Fifty forks fetched 1.01 times the 303 MiB of one.

## A busy host

Ten resumes at once on three cores, until a new command was done. The floor was 5.4 s before these runs and 7.4 s after.

| Fill | Done, s | MiB | The agent's CPU, s |
|---|--:|--:|--:|
| 128 MiB/s | 21.1 | 3,100 | 13.7 |
| 64 MiB/s | 14.1 | 1,626 | 10.8 |
| None | 12.5 | 754 | 8.2 |

We had guessed that a budget in bytes would be enough. But when every core is busy, a VM that waits for the store costs
nothing, since another runs, and any fill is a loss. No one rate suits both an idle host and a busy one. So the fill now waits while less than
a fifth of the cores are idle, for up to 15 s, and the late part of a working set is pushed only on an idle host. After that
change the same runs fetched 690 to 1,070 MiB, and took 11.1 to 14.6 s beside a floor of 8.4 s. With the machine's
load average near 580 they took 14 to 23 s beside the same floor, and the fill began before they were done.

**The crowd's first answer is still slow:** 1.7 to 3.2 s, and once 4.9 s, where the floor is 0.3 to 0.4 s. The first stage of all ten was in the page
cache after about 0.6 s in one trace. What follows is a shortage of CPU: the later stages, and the commands of the VMs that woke first.
The agent spends 0.7 to 0.9 CPU-seconds on each VM, and its profile is flat. A sixth is zstd, a quarter fetching and writing to the
cache, a sixth answering faults, and a twelfth the pushes themselves. These did not clearly help, and are not in the code: a
nice value of -10 for the agent, a first stage of 14 MiB, and pushing only the first stage. They deserve another try on a quiet machine.

With the first stage of 24 MiB, in two alternating pairs at a load average near 200, the crowd made 17% fewer requests and the agent
took a fifth less CPU. The first answer came after 2.3 and 2.9 s, against 2.5 and 3.1 s before, and the command was done after 16.3 and
20.4 s, against 17.6 and 19.8 s. The floor was 0.5 and 8.3 s.

## Smaller things

- The cache admitted 64 prefetches at once, whatever their size. A working set is hundreds of small requests, so a request now takes a
  slot for each 256 KiB, and up to 256 small ones run at once in the same memory.
- `volume qemu` ran `qemu -version` before each launch, which is 25 ms on the way to the first answer. It now remembers the answer for that binary.
- Opening a cache file with `O_CREAT` locks the directory even if the file exists. Those opens were 6% of the agent's CPU in a crowd.

## Left alone

- Pushed pages are charged to the agent's cgroup. Pushing from a small process in the VM's own cgroup would mend that, but a fork's pages belong to no one VM.
- A VM that booted teaches nothing, so a template needs one resume before it is published.
- Disks have no working set.
