# Cheaper forks on many hosts

## The problem

The last of 544 forks on 34 hosts took 12.7 s, against an aim of 7, and [the hosts waited for their own cores](runs/rollout-with-peers.md#where-the-forks-time-goes-and-losing-a-tenth-of-the-hosts). No one cause was over an eighth of an agent's CPU.

**All figures here are from a busy machine,** whose load was 100 to 400 on 32 cores. The same run's CPU varied by a fifth, so trust the counts and the shares.
Most are of `rollout local` with three hosts of 16 forks, 512 MiB of memory and working sets of 100 MiB. One such host has 2,100 faults, makes 1,900 requests, serves 1,000, decodes 280 MiB and pushes 256.

## One connection to each peer

A request had its own HTTP exchange, with three timers and four goroutines between the two hosts. Requests at once needed connections of their own, whose handshakes were 3.6% of an agent's CPU on 34 hosts.

| Option | |
|---|---|
| HTTP/2 | It has one connection, but passes each frame through more goroutines and copies. This was rejected by reading. |
| A pool of plain connections, each with one request | It needs no goroutine, and keeps the handshakes. Not built. |
| Requests that name several ranges | About half of the requests are for a fault, which knows one range. Not built. |
| **Frames on one connection, answered in any order** | Serving fell from 15% of an agent's CPU to 6% and some of the scheduler's (one profile each, with different profilers). Fetching stayed near 10%, which is mostly TLS and the kernel. |

An answer of 1 MiB can now delay a fault's by 3 ms, at 360 MiB/s. But a host's requests are spread over all its peers.
A request that is given up ends its whole connection. Every reason to give one up already set the peer aside, and so the reader never has to skip an answer or share a buffer.

## Who guesses

A host fetched 1.7 times its need. Three guesses at fetching overlapped with the push ahead of a run, and each paid for itself if two thirds of it were used. In these single runs hosts asked only the parent's, so nothing was relayed.

| Left out | Fetched, against the need | Requests | Those that a read waited for |
|---|--:|--:|--:|
| Nothing | 1.54 | 1,608 | 867 |
| The 2 MiB around a first read | 1.54 | 1,283 | 694 |
| And the 256 KiB around a miss | 1.38 | 1,874 | 562 |
| **And the cache's read-ahead** | 1.31 | 1,687 | 979 |
| And pushing regions, with a quarter pushed ahead of a run in place of half | 1.23 | 1,820 | 1,165 |

Leaving out one guess only gave its credit to another. Together they had saved a ninth of the waits, each of which is short if a peer has the bytes.
So with eight or more peers a host makes none of the three, except ahead of a disk's streams. A host that relays fetches the whole 256 KiB, since it may have to ask the store, and does so for all.
With fewer peers each would relay too much of what nobody reads, so those keep their credit.

My first version left out the guesses for a whole chain. That would have slowed the commonest case, a popular template under a sandbox's own layers, which only the store has. It now goes by the layer.

## A larger working set for templates

The stand-in's forks all read 162 MiB of memory, and a list had room for 128, with the kernel's neighbours. They then faulted on the rest together, one round trip after another.
A longer list for every sandbox would make each resume of an old VM fetch twice as much, so only a template gets 256 MiB, and its descendants keep that. This template grew by 23 MiB. The gain needs real round trips, and was not measured here.

## Small things

| Change | Its share of the CPU before, or its count |
|---|---|
| A file of the cache stays open for 0.5 s. The `fstat` that each read made anyway shows whether it has been deleted. | 4% |
| Fetches and pushed pages are looked up by windows and regions, not page by page. | 4% |
| Buffers come in sizes, and a chunk that has been pushed gives up its decoded copy. | Page faults of the agent fell from 68,000 to 51,000. |
| A busy host scans its VMs' page tables half as often. | 3% |

On twelve local hosts of eight small forks, everything together took the agents' CPU from 34.7 and 29.8 s to 26.7 and 27.1, and what they fetched from 1.84 and 1.85 times their need to 1.67 and 1.63. There a host relays a twelfth of the parent, which is a third of its need. The times said nothing.

## What gained too little

| Trial | |
|---|---|
| Huge pages for the agent's heap | Its page faults fell to 9,000, and its CPU from 1.96 times its guests' to 1.85 and 1.91. That is within the noise, and an idle agent would keep more memory. |
| 2 spare threads for Go in place of 16 | 1.84 and 2.09 times |
| For a sequential reader in a crowd: no bound on prefetches while the link is full; reading four times as far ahead; no credit; trees of two children | Eight hosts read 64 MiB in 1.76 s. Adding these in turn gave 1.71, 1.57, 1.51 and 1.45 (medians of three). Each would hurt faults, or make more hosts relay. |
| For twenty unrelated guests: fetching the second stage only when it is pushed | Four guests on one core fetched 66 MB in place of 100, and their agent used 1.12 s in place of 1.17 (medians of 7 and 16). They answered no sooner, as in [the first trial](guesses-must-pay.md#decoding-later). |

## Beside DART again

As [before](fetching-from-peers.md#measurements), eight hosts with links of 90 MiB/s each read 64 new MiB at once, with no TLS, in turn with DART 149bc3e. This time all had all cores of the busy machine, and DART read a plain web server with the store's delay and link. Every byte was compared.

| | Runs | The last host, s | The store sent, MiB |
|---|--:|--:|--:|
| Tidemark, with its open, decryption and verification | 9 | 1.66 (1.46 to 1.80) | 71 to 73 |
| DART with its defaults | 5 | 2.19 (2.04 to 2.24) | 64 |
| With blocks of 1 MiB, and 16 ahead | 5 | 2.37 (2.18 to 2.55) | 64 |
| And a chain in place of a tree | 4 | 1.48 (1.34 to 1.75) | 64 |
| With those blocks, and a tree for each MiB | 4 | **1.30** (1.27 to 1.34) | 64 |

**So Tidemark beats DART's defaults, and loses to its best settings.** The links allow 0.71 s. With the four trials above Tidemark took 1.45 s, so most of the gap is the caution of its read-ahead and the width of its trees.

## Under faults

One run of the promise check's `peers`, of 60 s with 15 faults, found the promises about peers kept. It broke three others (30, 34 and 68), because a rebooted agent did not fence its earlier life.
I had started it in a network namespace whose `/sys` has no network card, on a machine with no firmware UUID. An agent cannot prove there that it is on the same hardware. The run was not repeated.

## What stands in the way

**The fork.** In a profile after the new protocol, decoding and verifying were 19% of an agent, Go's scheduler 15%, peers 16%, the cache's files 7%, pushing 6% and its own page faults 6%. Half of that is one pass over each byte. The guests' own CPU and the tunnels' are another two thirds of the agent's.
So I expect the median host to need about 6 s. The last is half as slow again, because it is a slower machine, and only a scheduler that gives it fewer forks can mend that.

**Twenty unrelated guests** still take about three times as long as on local files. A waking guest has 6.5 MB pushed in 1,290 separate runs, for which its agent fetches 12 MB in 53 requests and decodes 25. It also fetches 2.7 MB of sums for its first checkpoint.
Storing those pages together would save about a quarter of the agent's CPU, by the profile. The aim allows 60 ms beside QEMU, which the launcher and the open already take.

**A chain of 60 layers** still opens with 70 requests. Fewer would need layers that carry their ancestors' indexes, and a kind that says so. That was not built.
