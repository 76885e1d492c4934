# Fetching from peers

## The problem

In a rollout on 34 hosts, the store sent 37 times the distinct bytes that the guests needed, and every host waited for its link. [Guessing less](guesses-must-pay.md) removes a factor of two or three. The rest is one copy for each host.
[docs/internals/peers.md](../docs/internals/peers.md) says what we built. It changes no reference and no row, so it has no model. The cache already verified every byte on its way out, which is why a peer needs no trust.

## Who has what

| Option | |
|---|---|
| A cache spread over all hosts, by a hash of the block | The block's host has no hold, so it would need the caller's URL. |
| The catalog lists each host's blocks | That is work for each block. |
| Hosts tell each other which blocks they have, as in a swarm | In a burst all want the same block at the same moment, and nobody has it. A guest cannot ask for the rarest first. This was rejected by reasoning, and not built. |
| **The catalog lists a layer's readers, and a hash ranks them for each MiB** | Whoever is asked has its own hold, and requests for one block meet at one host with no messages. |

A newcomer is the root of its share of the trees, so hosts that came one by one would take 1 + 1/2 + 1/3... copies from the store, which is 5.4 for 125. So a root first asks the former roots for what they have.

A lone reader asks the catalog once. Polling would have multiplied the calls of every once-used snapshot, and is needless, since the next reader knows of the first and calls it.

## Permits

A permit signed with a node's certificate could be checked by any host, but hosts do not hear of revocations, and would believe a stolen node for ten years. A key in the keyring would need a way to hand out and rotate its public half.
But a host serves only layers for which it has just called the same leader as its callers. So that call returns a key which lives in the leader's memory, and times count from its making.

The leader checks the hold's proof and reads no row. A proof lasts a week, which is too long, so it must be as young as the URLs that came with it.

## Measurements

**All are from a busy machine, with every host, node and store on the same four cores,** which were full. So the times are upper bounds, and there was no TLS. Each row of the first table is one run of `rollout local`.
The parent's own host is among the hosts, and has all of it for the fork.

| Hosts x children; memory; links of a host and the store, MiB/s | Fork, s | The store's bytes, against the distinct ones | Move, s | The same |
|---|--:|--:|--:|--:|
| 4 x 4; 512 MiB; 90 and 90 | 2.7 | 0.1 | 3.3 | 1.7 |
| 10 x 1; 128 MiB; 20 and 40 | 4.7 | 1.2 | | 1.1 |
| The same, with one host cut off after 1 s; two runs | 4.1 and 4.2 | 0.6 and 1.1 | | 1.1 and 1.2 |
| 20 x 1; 64 MiB; 20 and 10; two runs | 5.4 and 6.7 | 2.6 and 3.1 | 8.6 and 9.3 | 3.0 |

In the last row the whole parent is only 2.3 times the distinct bytes, and twenty hosts' guesses cover it. That row was run before roots asked all former roots.
In the first, hosts fetched 1.9 and 1.7 times their need, which includes what they relayed.

**Beside DART** (149bc3e), eight hosts with links of 90 MiB/s each read one new layer of 64 MiB at once, from a store 20 ms away. Tidemark's time includes the open, and decrypting and verifying through FUSE. DART's is that of `curl` fetching the stored bytes.

| Three runs each, in turn | s | The store sent, MiB |
|---|--:|--:|
| Tidemark, when a root asked only the next best reader (an earlier series) | 1.86, 2.12, 2.22 | 97, 91, 91 |
| **Tidemark** | 1.81, 1.65, 1.64 | 74, 79, 73 |
| DART with its defaults | 1.87, 1.59, 1.97 | 64 |
| DART with blocks of 1 MiB, and 16 of them ahead | 1.55, 1.56, 1.77 | 64 |

**So this matches DART's time, and does not beat it.** [A later comparison](cheaper-forks.md#beside-dart-again) tried more of its settings. DART was told its members beforehand. Our hosts learn of each other during the burst, and the first reads do not wait for that.
A host knows all who came before it, so only one that outranks all of those can have gone to the store. Asking just those, and adding a caller to the list at once, removed two thirds of the excess.

## What went wrong on the way

- **Giving up on a relay after 3 s made a slow store slower.** With 20 hosts and a store of 10 MiB/s, relays passed 3 s, all their callers went to the store, and it sent 5 to 10 times the distinct bytes. The fork took 18 s. A relay now has 10 s as long as it keeps saying that it is alive, and only a guest's read hedges. A hedge that wins clearly costs no credit. The same run then took 5.4 s.
- In that run a host also learnt of the full link only when a request ended, seconds later. Requests that are late and still under way now count too. The two changes were measured together.
- A hedge's credit was a twentieth of all bytes fetched. Counting peers' bytes would let 125 hosts add six copies.
- A read that had found wrong bytes could share a request that was reading them from the disk, and then report the store as damaged. That race was harmless while only a rotten disk gave wrong bytes. Such a read now shares only requests that take everything from the store.
- Guessing only on credit in a crowd, and putting off its fill, each changed the bytes by less than the runs differ. They are kept by reasoning.

## Relays verify

At first a relay passed on what it had not verified, so one liar could get honest hosts set aside for 15 s. Verifying each byte as it arrives would hash everything twice on every host. So a host verifies only what a peer has given it and another now asks for, once.

A request ends at a page, and often within a chunk. To verify that chunk the relay would need the next MiB, whose tree may have the caller as its root, and the two would wait for each other. So it verifies only whole chunks, and a caller blames it for 1 s if a chunk is wrong of which it sent a part.

## Next

- [It has run on 34 real hosts](runs/rollout-with-peers.md), and not yet on 125.
- Trees of 2 and of 16 children were each run once, and the runs were too disturbed to compare. A relay passes on a request's bytes only when it has them all, which costs 3 ms a hop for a MiB.
- Beyond 256 readers the later ones serve nobody, and the store sends one more copy for each 256.
