# The cost of closing the losses

Several fixes touch the hot path: callers with no ticket wait for the bucket, each answer checks a lease, and seals follow a probe of the store's checksums.

cb26539d and f564827b ran in turn, three times each, on a quiet machine with 32 AMD EPYC cores:

    bin/tidemark-lab bench --layers 200000 --node-cores 0-7 --store-delay 20ms --warmup 4s --duration 8s --rate RATE

| Milliseconds, in each run | cb26539d | f564827b |
|---|---|---|
| 8,000/s with tickets: a pin's p99 | 10.4, 10.8, 9.9 | 10.9, 10.2, 10.3 |
| A publish's p50 | 113, 113, 112 | 122, 122, 120 |
| 8,000/s with `--tickets=false`: a pin's p50 | 5.9, 5.9, 6.0 | 43.5, 43.8, 43.5 |
| A pin's p99 | 10.6, 10.6, 42.5 | **70.7, 70.1, 68.6** |
| An add's p99 | 16.4, 16.6, 46.6 | **101.4, 92.7, 104.4** |
| A publish's p50 | 114, 114, 115 | 145, 145, 146 |
| 24,000/s with tickets: a pin's p99 | 26.8, 22.9, 17.9 | 29.3, 21.9, 17.5 |
| A publish's p50 | 125, 124, 120 | 134, 133, 128 |
| The nodes' CPU for a reference, in µs | 260, 259, 241 | 253, 256, 244 |

So callers with no ticket miss the 50 ms, with a store that is 20 ms away. A publish takes about 9 ms longer. The probe of checksums is the likely cause, but no fix was timed alone.

The three commands together took 138 s in place of 114 s. That is the loading of the working set, which takes 19 s in place of 12. Its loader probably waits for the bucket now.

Capacity, a checkpoint's pause, a cold start and clusters of over five nodes were not measured.

## After the fixes to wrong answers, holes and hangs

The same commands ran again in the same way. The runs waited 30, 14 and 3 s for their host on cb26539d, and 4, 8 and 2 s on 2641dd57.

| Milliseconds, in each run | cb26539d | 2641dd57 |
|---|---|---|
| 8,000/s with tickets: a pin's p99 | 12.2, 11.1, 10.8 | 10.0, 10.6, 10.1 |
| A publish's p50 | 115, 114, 113 | 121, 121, 121 |
| With no tickets: a pin's p99 | 10.3, 9.6, 11.0 | **71.2, 71.2, 73.7** |
| 24,000/s with tickets: a pin's p99 | 53.2, 38.1, 21.6 | 29.4, 23.4, 20.6 |
| The nodes' CPU for a reference, in µs | 275, 265, 264 | 266, 258, 249 |

So these fixes add nothing that shows here. Each commit held 24,000 in only its last run. The new one's backlog grew in the other two.

At 61b201be only the first command ran, three times each.

| Milliseconds, in each run | cb26539d | 61b201be |
|---|---|---|
| A pin's p99 | 10.7, 10.4, 10.8 | 10.0, 12.0, 11.2 |
| The slowest pin | 27, 94, 18 | **105, 124, 101** |
| A publish's p50 | 112, 112, 113 | 120, 121, 123 |

## Capacity

cb26539d and 9b09dde5 ran in turn, three times each. The long steps lasted 14 s, which is too short to claim a sustained rate.

    taskset -c 8-31 bin/tidemark-lab bench --layers 200000 --node-cores 0-7 --store-delay 20ms --find-capacity --rate 12000 --duration 100s

| References a second, in each run | cb26539d | 9b09dde5 |
|---|---|---|
| The highest rate that was held | 24,419; 26,901; 24,516 | 27,974; 29,606; **22,878** |

Time ran out in the third run of cb26539d, and in the first and third of 9b09dde5, so those are lower bounds. The ranges overlap, and no cost shows.

## A real VM

`benchvm -rounds 2 long` ran beside `benchvm -rounds 1 resume`, on cb26539d and b1949c4d in turn, three times each.

| In each run | cb26539d | b1949c4d |
|---|---|---|
| 10 MiB changed: the pause, in ms | 11.9, 11.5, 12.1 | 8.9, 10.4, 9.2 |
| Until it is durable, in ms | 241, 224, 217 | 260, 274, 266 |
| A turn of work: the pause, in ms | 16.5, 11.6, 13.7 | **17.4, 35.8, 16.3**; one pause took 55.7 |
| Until it is durable, in ms | 213, 212, 198 | **351, 378, 305** |
| 1 GiB changed: until it is durable, in s | 3.57, 3.09, 2.89 | 3.50, 3.14, 3.35 |
| A cold start's first answer, in ms | 330, 299, 267 | 255, 257, 287 |

A checkpoint now reads an ancestor's copy of each block that it leaves out, which is the likely cause of the slower turns. No fix was timed alone.

The same commands later ran on cb26539d and 33d1b561.

| In each run | cb26539d | 33d1b561 |
|---|---|---|
| A turn of work: the pause, in ms | 12.2, 16.6, 12.5 | 12.4, 18.5, 15.6 |
| Until it is durable, in ms | 221, 218, 205 | **320, 323, 398** |
| 1 GiB changed: the pause, in ms | 9.6, 12.3, 9.7 | 8.9, 13.3, 14.2 |
| Until it is durable, in s | 3.28, 3.24, 3.49 | **3.91, 3.85, 3.51** |
| A cold start's first answer, in ms | 270, 236, 318 | 270, 306, 262 |

## Forwards that wait

[A forward now waits for the bucket](bugs/a-lost-forward-leaves-a-hold.md), also for a ticket holder. cb26539d and d45584b0 ran the first command at 8,000/s, three times each.

| Milliseconds, in each run | cb26539d | d45584b0 |
|---|---|---|
| A pin's p99 | 14.4, 9.8, 9.9 | 10.6, 10.4, 10.2 |
| An add's p50 | 5.9, 5.7, 5.7 | 6.2, 5.5, 5.7 |
| An add's p99 | 20.7, 14.1, 13.4 | **66.6, 62.5, 60.2** |
| A publish's p50 | 114, 112, 112 | 117, 116, 115 |
| A publish's p99 | 160, 142, 142 | **196, 188, 185** |

So the benchmark calls all three new runs "not held", although it served the rate. That fix is the likely cause, but it was not timed alone. The same commit reads the clock once for each Raft message, which does not show in pins.
The fix stays, because the bug was a wrong answer. Capacity was not measured again, since the search counts only rates that are held.

`benchvm -rounds 2 long` ran alone on cb26539d and 0aefe9af, three times each. It includes the fixes to captures on a full disk.

| In each run | cb26539d | 0aefe9af |
|---|---|---|
| A turn of work: the pause, in ms | 11.4, 12.9, 10.8 | 13.2, 12.4, **15.0** |
| Until it is durable, in ms | 189, 181, 182 | **312, 319, 337** |
| 10 MiB changed: until it is durable, in ms | 213, 203, 223 | **271, 263, 281** |
| 1 GiB changed: until it is durable, in s | 2.98, 2.86, 2.95 | 3.05, **3.34, 3.24** |

These are close to the figures of 33d1b561 and b1949c4d above.
