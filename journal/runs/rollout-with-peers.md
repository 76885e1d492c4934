# A rollout on 34 hosts, with peers

## The question, written before the run

With 0.3, 544 forks on 34 hosts took 49.5 s, and their move 50.4 s, because every host fetched the whole parent from one store.
Hosts now [guess less](../guesses-must-pay.md) and [fetch from each other](../fetching-from-peers.md). On one machine that cuts the bytes, but all hosts there share four cores, so every request is late and the times say nothing. Only real machines can answer this:

1. Do the fork and the move come within 7 and 13 s? If not, what do the hosts wait for: their own cores, the catalog, the parent's host, or each other?
2. Do the stores send under twice the distinct bytes? With 34 hosts on four cores they sent 15 times in the fork, probably because `FindPeers` answered late. A real node may be late too, with 544 opens at once.
3. Do TLS handshakes between busy hosts fit into the 0.5 s after which a peer counts as dead?

The shape is that of the earlier run, so that the two compare: three nodes, four stores that are 20 ms away, and 34 hosts of four cores. It adds TLS for nodes and hosts.

## The first run

This is one run of 72c4d3c6. All 284 GiB that were read were right. The machines were virtual, with links through tunnels, and their hosts stole up to half of their cores.

| Phase | Half of the hosts, s | 90% | The last | 0.3's last | The limit | Hosts' time: computing, waiting, stolen | The last host's stolen time |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fork, and read | 10.3 | 13.5 | **21.2** | 49.5 | 2.0 | 66%, 18%, 15% | 54% |
| The first step | 2.1 | 4.3 | 10.9 | 7.9 | 1.7 | 52%, 39%, 10% | 41% |
| The third step | 2.2 | 4.1 | 5.4 | 3.7 | 1.8 | 46%, 40%, 14% | 46% |
| Move, and read | 16.5 | 29.1 | **31.6** | 50.4 | 2.9 | 73%, 15%, 12% | 47% |
| Delete | 0.4 | 0.5 | 0.7 | 0.7 | 0.2 | | |

The limit of the fork and the move is the guests' own CPU on the busiest host.

| | Fork | Move |
|---|--:|--:|
| Sent by the stores, against the distinct bytes | 0.4 | 3.1, or 2.0 without the fills of hosts that were done |
| Fetched by a host until it was done, against its need | 2.2 | 2.1 |
| An agent's CPU until then, s; its guests' | 17.8; 5.3 | 38.9; 7.6 |
| Peers that were set aside as silent | 3 | 35 |

The parent's host has all of it for the fork, so the stores had little to send.

1. **No: the hosts wait for their own cores.** The catalog answered an open in 0.12 s. The quickest hosts took 7.0 and 12.8 s, and lost almost nothing to theft. The slowest did the same work on half their cores.
2. **Yes in the fork,** where `FindPeers` was in time.
3. **Mostly.** Peers were set aside 38 times in all.

### Where two agents' CPU went

| Of 15 s of each phase | Fork, % | Move, % | What was changed |
|---|--:|--:|---|
| Pushing pages | 13 | 34 | [Relatives share them](../relatives-share-memory.md). A fork's host had 702 MiB in memory, and its guests touch about 400. |
| Decoding | 9 | 13 | The same |
| Serving peers | 19 | 8 | A permit's signature is checked once, which was 3%. TLS records leave together. Connections are kept, which spares handshakes (3%). |
| Writing the cache | 11 | 4 | Fewer bytes |
| Copying into fresh memory, and clearing it | 12 | 5 | Buffers are used again. |

**The waste had a cause that one machine hid.** Guests that wait for their pages leave a real host's cores idle for a fifth of the time, so the host often passed for idle. It then pushed a whole 2 MiB after four faults, and fetched that with no credit.
Now a chain that is fetched in a crowd counts as strained, and a host stays busy until half of its cores are idle. A fault that continues a run pushes half as much again, and not its whole region.
On four local hosts of twelve forks that took a fork's memory from 238 to 202 MiB, and what hosts fetch from 2.1 to 1.8 times their need. There a quarter of all bytes are relayed for others. A tree now has 32 children to a host, so that fewer hosts relay.
The other changes were made together, and their gains were lost in this machine's noise.

## After those changes

These are two runs of c6a710a0, on 34 other machines of the same kind. The second ran on the same hosts, with another seed and one step in place of three. All 548 GiB that were read were right.

| | Half of the hosts, s | 90% | The last | The aim | The limit | Hosts' time: computing, waiting, stolen | The last host's stolen time |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fork, and read | 9.5; 8.5 | 14.4; 12.3 | **16.1; 13.5** | 7 | 2.1; 1.7 | 68%, 22%, 10% | 38%; 15% |
| The first step | 2.1; 4.7 | 4.2; 6.6 | 5.4; 8.5 | | 1.7 | 55%, 37%, 8% | 21%; 31% |
| Move, and read | 8.3; 7.9 | 11.8; 9.8 | **12.1; 13.5** | 13 | 1.7; 1.8 | 69%, 24%, 7% | 22%; 39% |
| Delete | 0.4; 0.3 | 0.4; 0.5 | 0.6; 0.6 | | 0.2 | | |

The shares of the hosts' time are the first run's. In the second, the step began 20 s after the fork, which is when the fills do.

| | Fork | Move | The aim |
|---|--:|--:|--:|
| Sent by the stores, against the distinct bytes | 0.4; 0.3 | 1.9; 1.6 | 2 |
| Fetched by a host until it was done, against its need | 1.7; 1.7 | 2.0; 1.9 | 1.5 |
| An agent's CPU until then, s | 17.4; 14.6 | 14.8; 14.0 | |
| MiB of a guest's memory in the page cache | 509; 504 | 467; 484, mostly shared | |

**Sharing memory took the move's CPU from 39 s to 15.** A move now costs what a fork does.

**The fork's CPU did not fall,** although its hosts fetched a quarter less and pushed a quarter less. That was a wrong guess: I had expected 10 s. These machines differ by up to twice in speed, and the two sets were not the same, but the guests' own CPU was equal in both.

| Of two agents' 30 s in the fork | % |
|---|--:|
| Decoding | 12 |
| Writing the cache and the decoded chunks of disks | 11 |
| Pushing pages | 11 |
| Answering peers | 8 |
| Fetching from peers | 7 |
| Copying | 7 |
| Go's scheduler | 7 |
| Allocating | 6 |
| Reading the cache | 6 |

**What stands between the fork and 7 s.** The median host needs 20 s of CPU on four cores and waits for a fifth of its time, and the last one has a third of its cores stolen. So the agent would have to spend about 5 s, and no one cause is over an eighth of it.

Decoding rose while the bytes fell. A push ahead of a fault ended within a chunk, which was then decoded again. And sixteen forks that waited for one range of their disk each decoded it. Both have been mended since, and a local host of twelve forks decodes 249 MiB in place of 297. These steps are left:

- A stored byte is written to the cache and read back before it is decoded. A working set's could be decoded from the request's buffer.
- The smaller pushes make more requests, and each has its own HTTP request, timers and goroutines, and often a handshake. One connection to each peer, with requests that name several ranges, would spare those.
- A slow host serves as much as a quick one.
- The stand-in's learnt set has the kernel's neighbours, and at most 128 of the 162 MiB that all its forks read. A real VMM's is exact.

## Where the fork's time goes, and losing a tenth of the hosts

The questions were what a host waits for, half a second at a time, and whether the others lose under 2 s when four of 34 fall silent. These are two runs of 6206e58c, one after the other on 34 new hosts, with nodes and stores of four cores. All 529 GiB that were read were right.

| | Half of the hosts, s | 90% | The last | The limit | Hosts' time: computing, waiting, stolen | The last host's stolen time |
|---|--:|--:|--:|--:|--:|--:|
| Fork, and read | 8.2 | 11.8 | **12.7** | 1.6 | 70%, 21%, 9% | 10% |
| Move, and read | 7.1 | 8.4 | **11.8** | 1.5 | 72%, 21%, 7% | 39% |
| Fork, with four agents frozen after 1 s; the other 30 | 7.1 | 8.9 | **10.2** | 1.4 | 69%, 24%, 7% | 36% |

**The loss cost less than two runs differ.** The 30 set a peer aside 116 times, and the stores sent no more. The second run had hosts whose memory had been touched before, which is probably why it was quicker. The agents were stopped by a signal, so their kernels still accepted connections. On ten local hosts, a link that was cut had cost nothing either.

- **The parent's own host, which fetches nothing, took 5.1 s,** with 9.6 s of its agent's CPU. The quickest of the others took 7.0 s and 11.6. So no way of fetching can bring the last host to 7 s on these machines.
- **The last seven hosts were slower machines.** Six had 9 to 16 s of their cores stolen. The very last used 22.9 s of CPU for what the median did in 14.7, and its guests were slower too.
- A host's cores were full from 0.5 s to 5 s. Then they waited for a quarter of the time, and more. That is probably when the guests had passed the end of the learnt set, and all sixteen waited for each of the same faults in turn.
- A host fetched 330 MiB for a need of 196. Writing those into the page cache took a tenth of its agent's CPU, and pushing 515 MiB an eighth. That is 15 µs a page, most likely for memory that the virtual machine had never touched.

[What was changed next](../cheaper-forks.md) follows from these.

## After the cheaper forks, and on 125 hosts

The questions were what [those changes](../cheaper-forks.md) gain on real hosts, and whether 125 hosts take as long as 34. The same 34 hosts ran 1ec9873b (new), 35121ff1 (old) and 1ec9873b again. Then 91 hosts were added for one more run.
That cost 81 core-hours, and all 1.7 TiB that were read were right.

| Half of the hosts, 90% and the last, in s | Fork, and read | Move, and read | Fetched against the need: fork, move | The agents' CPU in the fork, s |
|---|--:|--:|--:|--:|
| New, on fresh hosts | 7.5, 8.0, **8.9** | 6.2, 7.2, **7.5** | 1.50, 1.50 | 468 |
| Old | 7.6, 8.5, **17.8** | 7.7, 10.9, **13.0** | 1.70, 1.88 | 453 |
| New again | 5.1, 5.7, **7.4** | 6.1, 7.7, **10.9** | 1.49, 1.55 | 289 |
| New, 2,000 forks on 125 hosts, 91 of them fresh | 13.2, 14.8, **19.8** | 9.4, 10.8, **22.3** | 1.49, 1.57 | 1,689 |
| The targets | 7; 9 on 125 hosts | 13 | 1.5 | |

Fresh hosts are slower, so compare the old run with the second new one. The harness warned in every run that some later phases overlapped. On 125 hosts, 136 of the moves began over a second late.

**125 hosts took twice as long, and calls to the catalog were 4 s of that.** The median fork spent 2.1 s finding its parent, 0.8 s on its creation and 1.1 s on its open, and then 7.9 s reading.
The three 4-core nodes lost a fifth of their time to their hosts, and their disks were busy for a quarter of it. Why finding the parent took so long was not traced.

The hosts computed for 44% of the time, and waited for their disks for 18%. The last one lost 43% of its time to its host. The stores sent 4.0 times the distinct bytes, where the target is 2.
