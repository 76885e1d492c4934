# The disk, on one machine

## The problem

On separate machines three 8-core nodes serve about 20,000 references a second. One 32-core machine with
everything on it holds half of that, with 12 cores idle, and a publish takes 70 ms at the median.
`/proc/diskstats` at 9,000 a second (a noisy machine, one run each) says why:

| | Writes/s | Each takes | Discards/s | Flushes/s | Disk busy | Pin p50 |
|---|--:|--:|--:|--:|--:|--:|
| Everything on one virtual disk | 14,500 | 2.7 ms | 1,800 | 470 | 97% | 40 ms |
| The store's directory in memory | 9,200 | 0.24 ms | 0 | 2,300 | 77% | 13 ms |

The local store makes and removes 3,400 small files a second. Each is about four writes and a discard,
on a disk with one queue, and the log's syncs wait in that queue. So on one machine the limit is the
stand-in for S3, and not the catalog. With four stores in memory, the same kind of machine held 13,188
and 15,101 a second in short steps, with 27 cores busy (`docs/evidence/results/peers.md`).

## What was tried

A sync of the log is three writes and a flush, one after another, because the file grows. Writing over
zeros with `fdatasync` should halve that. And with two commits in flight, a grant need not wait for the
one before. Both are in ff65b11, and were removed in the next commit. Seven 8-core machines each ran all
three builds, in rotating order, with everything on one disk, at 4,000 a second for 20 s:

| Pin p50 / p99, ms | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| As it is | 6.6 / 25 | 6.0 / 19 | 5.5 / 19 | 3.4 / 11 | 3.0 / 10 | 3.5 / 22 | 3.0 / 11 |
| Over zeros | 6.6 / 26 | 5.3 / 18 | 5.6 / 19 | 3.1 / 11 | 3.4 / 11 | 3.4 / 13 | 2.4 / 8 |
| Over zeros, two in flight | 9.5 / 35 | 6.2 / 22 | 4.7 / 17 | 3.9 / 13 | 3.0 / 10 | 3.7 / 13 | 2.7 / 10 |

Zeros gain about 5% at the median, inside the noise, and make every crash look like a torn log. Not worth
it. A second commit in flight makes groups smaller and syncs more, and costs 4% more CPU; on separate
machines two and three in flight gained nothing either. A first pair of runs had shown zeros winning by
twenty times. Something else was using the disk during one of them.

## What was not tried

A write-ahead log in the local store would keep most short-lived objects from ever getting blocks, and
recycling files would save the discards. Either would raise the one-machine figure and do nothing for a
real bucket, and the first could move the stalls to the kernel's writeback. It was built later
([local-store.md](local-store.md)).

## Two cores are too few

The first scaling runs used 2-core machines, and found 1,145, about 3,000 and 2,427 a second on 3, 6 and
12 of them. p99 was 35 ms at any rate. I guessed that goroutines in `fsync` were holding both of Go's
processors, but `GOMAXPROCS=8` changed nothing. A shard commits as often as it can, however few requests
there are, so six replicas and the machine's own tunnel kept two cores two-thirds busy at 1,100 a second.
Use few shards on small machines.

## Fewer commits, and fewer packets

On 4-core machines about half of the CPU went to costs that are fixed for a commit or a packet: syncs, system calls,
wake-ups, and the tunnel. Two changes followed.

**A follower hears of a commit with the next entries**, and not in a message of its own, which it would also answer. That
halves Raft's packets. With the arbiter's cache, which was added at the same time, three machines at 9,000 a second went from 6.4 and 6.1
cores to 5.7 and 5.5. The two were not timed apart.

**A busy shard waits between commits.** Twelve 4-core machines at 33,000 a second, 20 s each, on builds just before 714df69:

| Least time between commits | Pin p50 | Pin p99 |
|---|--:|--:|
| None | 10.4, 11.1 | 79, 68 |
| 5 ms | 10.0 | 44 |
| 0.2 ms for each decision in the last group, up to 4 ms | 10.6, 9.2, 10.6 | 46, 34, 51 |
| The same, up to 8 ms | 12.2 | 36 |
| **0.75 ms times the square root of that number, up to 8 ms** (40 s each) | 10.0, 9.9 | 34, 30 |

A fixed floor would make a lone caller wait on an idle cluster. A wait in proportion to the group feeds on itself: it
is nothing below 5,000 decisions a second, and the most above. The square root settles at a wait in proportion to the
rate. It costs closed loops something: 64 callers went from 6,600 pins a second to 5,300 in one noisy run, while 1 and 8 lost nothing.
