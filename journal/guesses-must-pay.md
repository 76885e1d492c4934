# Guesses must pay for themselves

## The problem

On 34 hosts, 544 forks of one checkpoint took 49 s to read their working sets. Each host fetched the whole parent, which was 3.5 times what it needed, from a store whose link was full.
On one host, twenty real guests touched 118 MiB while the agent fetched 584 and decoded 918. Opening 200 volumes with no VM pushed over 6 GiB into the page cache.
And 40 VMs whose layer had stalled took all 1,024 slots, so that another snapshot's cold read waited for ever.

Every guess had been tuned on one idle host, where it is free: the 256 KiB around a miss, the 2 MiB around a first read, four times a stream's length ahead of it, and the fill.

**All times here are from a busy machine,** with every process of a run on the same four cores. Trust the bytes.

## The link and the guesses

These are single runs of `rollout local`, with four hosts of four children, 256 MiB of memory, working sets of 50 MiB, and one store that sends 45 MiB/s. The limits are 1.9 s and 2.7 s.

| | Fork, s | Sent, against the hosts' need | Move, s | Sent, against need | The agents' CPU in both, s |
|---|--:|--:|--:|--:|--:|
| 0.3 | 11.5 | 5.8 | 9.2 | 3.2 | 30.9 |
| Guesses on credit while the link is full; a lazier load | 5.7 | 2.7 | 5.5 | 1.8 | 13.0 |
| And for 3 s afterwards | 4.1 | 1.8 | 5.3 | 1.6 | 11.0 |
| **And instead for four times as long as it was full** | 4.3 | 1.8 | 4.7 | 1.6 | 11.4 |

The second row is the wrong guess that a full link is signal enough. Guesses were free again as soon as requests were on time, so they kept the link just full, and every fault took three times as long as it had to.
The third row hurt a lone real guest. Its own working set filled the link for 0.1 s, and its first command then ran with no guesses: 2.9 to 4.7 s against 2.5 to 4.2, and slower in all four pairs.

What is left is mostly the grain of the format. The stand-in's runs are not aligned, and a chunk has 64 KiB. Its learnt working set also has the neighbours that the kernel mapped.

| Option that was not built | Why not |
|---|---|
| A fixed bound on wasted bytes | 2,000 random reads of a disk take 2 s with guesses and 28 s without, and use under half of them. On an idle host that is right. |
| A window of requests that grows and halves | Lateness from busy cores would shrink it for the hundreds of small requests of a scattered working set. Two levels, in bytes, leave those alone. |
| Priorities in the network | The full link was the store's, and the other flows were other hosts'. Delay is the only signal that they all share. |

I also tried widening a guess to whole units of 2 MiB only where memory points into a disk image, which was that rule's reason. A lone guest's new command then fetched 75 MiB in place of 90, and took 3.2 s in place of 2.8 (medians of five). So an idle host still widens all.

**A load that this does not help.** In `rollout -load brief`, a guest touches a tenth of its pages, one by one and at random, so it needs four chunks in five. 0.3 fetched 10.0 times the need in 327 requests, and took 5.5 s.
Now it is 9.6 times in 1,303 requests, and 6.7 s (one run each). The guesses were right there, but credit came back only when their chunks were read. Only smaller chunks would save those bytes.

## Busy cores are not a full link

That load was slower for two reasons. Most of its misses came while only the cores were busy, when a guess had to earn its bytes as on a full link. But there the cost is CPU, and a miss with its fault costs about as much as guessing half a MiB. And a region's guess was tried once, so one that was refused for want of credit was never made.

These are rounds in which three hosts on four cores also save new sandboxes. The times differed more between runs than between rows, so only the counts are given.

| | The agents' GETs |
|---|--:|
| 0.3 | 377, 386, 378 |
| With guesses on credit | 2,261, 2,364 |
| A miss earns 512 KiB while only the cores are busy | 1,127 |
| **It earns 1 MiB, and a refused guess is tried again** | 894, 883 |

Of those last, 260 are reads that wait, and the rest are guesses that 0.3 made in larger pieces. On a quiet machine, with all on four cores and the rounds overlapping, the first round took 13.2, 15.3 and 15.5 s, against 0.3's 15.8, 16.2 and 22.4. Reading the working sets took 5.9 to 7.6 s of that in both.

The price is bytes: with busy cores and no peers, two hosts of eight forks fetched three times their need.

`rollout local` also let the agents, which run at nice -10, starve the store, so that the link seemed full. It now runs stores and nodes at -15.

## Decoding later

Four unrelated QEMU guests were resumed on one core, which is the crowd of sixteen on four. Local files take about 0.45 s. Each row has the range of four runs, which alternated.

| Until all have answered | Median, s | The agent's CPU, s | Fetched, MiB |
|---|--:|--:|--:|
| 0.3, which pushes 24 MiB at the open | 1.37 to 1.89 | 0.84 to 1.19 | 127 |
| **6 MiB once the VMM opens a file; more after 128 faults, 2 s, or on idle cores** | 1.09 to 1.39 | 0.57 to 0.71 | 95 |

A lone guest answers as before, in 0.24 to 0.33 s against 0.21 to 0.31 (five runs each). The crowd's first command is no faster: 17.7 and 19.0 s against 18.2 and 19.1.

- A first stage of 4 MiB, with each stage fetched only after the one before, was **slower** than 0.3: 1.28 s against 0.85 for two guests. A trace showed half of the faults at places 1,030 to 1,400 of the list, waiting for the second stage. So the stage has 1,536 pages, and only a strained host keeps the stages in order.
- Putting off the second stage's fetch saved 30 MiB and no time, since about 25 faults then went to the store.
- Storing the first 6 MiB again in each checkpoint gave 1.16 to 1.52 s in seven runs, which is no clear gain for the space. It was left out.

**What stands between this and 1.5 times local files.** In a profile of the crowd's core, with that gathering, QEMU had 27%, and `tidemark` 42%. Of those 42, decoding was 3, fetching and caching 12, and starting the launcher twice for each VM 6 or more.
So the next steps are a small launcher, a VMM that starts during the open, and fetching into buffers that are used again.

The last of those was done, and gained nothing here. Three guests on one core answered in 1.07 to 1.28 s against 0.34 to 0.53 on local files (`benchvm crowd`, five rounds), which is **still 3.2 times.** A trace gave this CPU for each guest until its answer. The aim allows 60 ms beside QEMU.

| | ms | What would cut it |
|---|--:|---|
| QEMU on local files | 115 | |
| The launcher and the opener | 40 | A small program, or an agent that starts QEMU with no launcher |
| The open | 15 | |
| Fetching the first 6 MiB, which are scattered over the layers | 42 | Storing them together |
| Decoding and pushing them | 42 | The same |
| Fetching the next 18 MiB | 48 | A first stage that has all that the wake needs |
| Faults, and starting to track QEMU | About 65 | |

No one of these is more than a quarter of the excess, which is why each trial above gained so little alone. They must be made together.

## Relatives

Sixteen relatives that arrive together each decoded the same chunks. While two or more working sets are being loaded from a layer, one of them now decodes a chunk, and the others copy it from the cache in memory.
That was not measured by itself, and has given way to [sharing the pages](relatives-share-memory.md). In a profile of 0.3's move, verifying and decoding were a fifth of the agent's time, and the kernel's allocation of pages a quarter. Only sharing the pages would save the latter.

## Stalls

One layer's reads may now take only half of the free slots, and a layer that has none can always have one. After 2 s a request stops counting against other layers' prefetches, up to 64 MiB of prefetches.
The owner is the layer and not the snapshot, because forty forks with heads of their own stall on one parent. Guesses no longer wait for their requests, since 256 stalled ones had kept every other VM's faults from pushing their chunks.

## Deep chains

An open asked for the hidden files of all 60 layers, and now asks for those of the top eight. Describing the chain searched every layer's extents for every hole. With a cursor for each layer, `BenchmarkOpeningADeepChain` takes 14 ms in place of 23.
A cold open of 60 layers now makes 70 requests in place of 122. Through a slow proxy, it took 155 to 224 ms in place of 277 to 348 (five runs each, in turn).

Each hole still went down through every layer by a call. It now passes in a loop over those whose next extent is known to lie beyond it, and the benchmark takes 6 and 7 ms in place of 18 and 28. That work also runs while the volume's records are written.

`benchvm deep` measures the whole open: 80, 89 and 95 ms in three runs on a quiet machine, with 70 GETs, against an aim of 55. In a trace of 65 ms, the pin took 8, the indexes 50, and the rest 8. Those 50 are the store's 20 and the CPU for 70 new connections, most of it in the store and its proxy. Only fewer requests would cut that, as with one object that has the indexes of a whole chain.
