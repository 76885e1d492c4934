# What a reference costs, and one hot snapshot

## Where the CPU goes

Three nodes with six shards, 4,000 references a second from 2,000 clients, at a3a8fd9. The machine's load average was 50, so the shares say more than the sum.

| | Share of the nodes' CPU |
|---|--:|
| Raft's steps, syncs and messages, which are paid for each commit | 30% |
| Go's scheduler, mostly waking threads | 12% |
| Calls outside the arbiter: decoding, reading chains, signing | 16% |
| Reading and writing the clients' connections | 8% |
| The arbiters | 9% |
| The collector, half of it full marks | 9% |
| Applying commits, on three replicas | 7% |

**The profile is flat, and nothing that was tried took a third off it.** Signing URLs was 2% here, and 8% when every pin was of one snapshot. Proofs, fingerprints and
admission were each too small to appear among the 230 largest entries. Finding the age that a new snapshot must follow was 2%, but a third of the arbiters' deciding. That was an artefact:
filler rows had no time of publication, so the search went up the whole chain. They now have one, as real rows do, which makes the benchmark truer and the product no faster.

## Fewer commits

A shard waited 0.75 ms times the square root of its last group ([log-sync.md](log-sync.md)). With three shards on a node that is less than a commit takes, so they never waited.
I tried a floor of 5 ms after any group of two or more, and the same with all shards cutting on the same tick of the wall clock, in the hope that they would share wake-ups and syncs.

| Nodes' cores; pin p50, p99 in ms | 8dea747 | No floor | 5 ms | 5 ms, on one tick |
|---|---|---|---|---|
| 3 nodes, 9 shards, 4,000/s, load average 25 to 35 | 8.5; 3.0, 8.6 | 7.6; 2.6, 7.4 | 6.2; 5.0, 9.0 | 6.1; 5.6, 25 |
| 6 nodes, 18 shards, 8,000/s, all on one quiet machine with one disk | 13.6; 13, 59 | 13.6; 12, 30 | 13.3; 13, 32 | 12.9; 17, 43 |
| | 14.8; 9.5, 57 | 14.9; 9.3, 25 | 14.7; 9.4, 26 | 14.6; 10, 35 |
| | 13.4; 13, 40 | 14.5; 14, 52 | 14.4; 9.8, 41 | 14.9; 8.5, 31 |

Each run measured 7 or 8 s, with a client for every four references a second. Two more rounds of the first row ran at a load average of 50 to 70, and show only noise.
The floor saves a fifth where commits are quick, **in one pair of runs**, for 2 ms on the median. Where a commit takes 5 ms anyway it does nothing. I kept it, with a ramp so that two or three
callers in a closed loop wait less. The common tick gained nothing, and is gone.

## One snapshot

I did not build pins on several shards. It needs a second protocol, in which a deletion must first revoke every shard's right to pin, and the profile
showed that most of one arbiter's time was not deciding at all. At 20,000 pins a second it was 48% busy:

| In the arbiter's goroutine | Share | Now |
|---|--:|---|
| Reading a release's hold from the engine | 37% | The caller reads it first, into the arbiter's cache. So do a pin for its token, and expiry for its holds. |
| A B-tree of uncommitted writes | about 25% | A hash map. A table is sorted only when it is scanned. |
| Waking callers | 7% | Another goroutine does it. |

Outside the arbiter, reading the chain and signing its URLs was three quarters of a pin. A signature changes only once a second, so pins of one layer now share
the packed chain and URLs. The shard has no clock; it signs the root again, and if that gives the same signature then the rest are fresh.

Expiry took 128 tokens for each commit, which cannot keep up with 40,000 pins a second. It now takes 1,024. No run was long enough to show that.

A pin by name is still two calls, the first on shard 0. Its row is now cached, and it travels on the trunk.

[docs/evidence/benchmarks.md](earlier-benchmarks.md#one-snapshot-and-the-cost-of-a-reference) has the results.
