# Relays, direct connections or cells

## The problem

Eighteen machines sent 15 to 17 packets for each reference at 40,000 a second, and seven nodes took twice the CPU of three for the same work.
[Probes](chatter.md) were one part. This entry is about the rest: relays that cannot batch, and shards with too little work to share a commit.

## What was counted

These are the nodes' TCP segments by connection, in `bench --production`, with every node as a process on one busy machine. Each column is one run of 6 s.

| Packets for a reference | 3 nodes, 6 shards, 800 a second | 7 nodes, 14 shards, 600 | 16 nodes, 2 shards, 600 |
|---|--:|--:|--:|
| Raft's entries and their answers | 12.2 | 25.8 | 9.6 |
| To hosts | 2.6 | 3.3 | 2.8 |
| Relays and other calls between nodes | 1.7 | 4.4 | 6.7 |
| To the store | 3.3 | 5.8 | 6.9 |
| Raft's heartbeats, and gossip | 0.6 | 4.2 | 4.4 |

**Raft's cost follows the shards, and not the nodes.** In the middle column a typical node cut 333 groups a second for its two shards, and nearly all had one decision.
Callers' own calls caused a third of them. The collector caused another third, the notes that a record is shipped 44, and reads 36. Even a lightly used shard makes about 55 commits a second for such chores, of which 18 are the benchmark's endless mark.
So sixty such shards would make 3,300 a second beside their calls, and the cure is [to use few](how-many-shards.md).

With four shards in both, and 600 references a second, seven nodes took 3,811 µs for a reference and three took 3,033. They sent 27 and 22 packets.

## The designs

`go run ./lab/packets` estimates the packets to hosts, through relays and for Raft. It leaves out the store, witnesses, heartbeats and gossip, which no design changes.
For the last two columns above it gives 3.4 and 2.5 to hosts, and 20.7 and 8.3 for Raft. **Nothing has checked it at a high rate.** It puts 5,000 references a second on a shard unless the heading says otherwise.

| Packets; a busy node's connections | 18 nodes, 60 shards, 40,000 a second | 18 nodes, 40,000 | 60 nodes, 80,000 | 200 nodes, 500,000 |
|---|--:|--:|--:|--:|
| Relays | 7.5 | 5.1; 2,800 | 6.2; 1,000 | 7.2; 1,900 |
| **Relays, and releases ride on.** Built. | 6.7 | 4.5 | 5.0 | 5.8 |
| That, with one packet for each pair of nodes in each beat | 5.7 | 3.9 | 4.6 | 5.6 |
| Direct to the leaders of a host's 30 volumes, with one packet | 5.5 | 4.0; 9,800 | 4.1; 17,000 | 4.4; 33,000 |
| Cells, with 60% of calls for other cells | 5.6 | 3.4; 3,800 | 3.7; 3,800 | 4.3; 3,800 |
| Cells, with 10% | 4.7 | 2.6 | 2.7 | 3.2 |

- One packet in each beat gains little, and less as the cluster grows, because a pair of nodes seldom has two things to say in 4 ms. It would make calls wait for a beat, and put Raft behind them. Not built.
- Direct connections grow with the fleet, and are too quiet for releases to ride. Each node that dies would start tens of thousands of handshakes. Not built.
- **Cells are the cheapest in the largest cluster, and their connections do not grow.** They [lost when they were built](#cells-were-built-and-lost).

## What was built

A release that [rides](fewer-packets.md#releases-that-ride) to its relay now rides on to the leader, for up to 400 ms. There it waits up to 100 ms for another decision's commit.
That alone changed nothing, because few releases rode at all. A host left its relay after any call of over 30 ms, and every open takes longer, since it waits for the bucket. So none of its connections stayed busy.
It now leaves after a call that is slower than all recent ones of its lane, and 50 ms at least.

| 16 nodes, 2 shards, 100 hosts; one run each | Before | Riding on | And a steady relay |
|---|--:|--:|--:|
| Packets with data to hosts | 2.03 | 2.02 | 1.68 |
| Packets with data in calls between nodes | 4.55 | 4.59 | 4.09 |
| Hosts' connections | 602 | 581 | 417 |
| All packets | 30.5 | 30.1 | 27.7 |

The wait for a commit was not shown to gain anything by itself.

## Cells need only a rule of placement

A cell need not be a new kind of thing. It is a host's relay, and a shard which that node leads.

1. A host already puts new chains on shards that it calls directly. It should prefer its relay's.
2. A sandbox lives where its name hashes to. One that a host creates and opens in one call should live on that host's shard, behind a pointer at that anchor. This needs a model, since the name and the sandbox then take two shards.
3. A fork's open holds a link on the sandbox's own shard, so the rest of its life stays there. A sandbox that resumes elsewhere is relayed, as now.
4. Pins of a popular snapshot need [a loan](hot-snapshots.md).

The store's requests are then the largest part. About two for each reference come from nodes, in probes of new layers and in retention's reads.

## Cells were built, and lost

New layers and hot pins go to a shard that the host calls directly. For sandboxes, [a patch](../lab/alternatives/cells.patch) lets the host name such shards, and the anchor chooses one with its existing pointer and forward. So it needs no new protocol.

These are single runs of 18 nodes and 18 shards, on four busy cores that were full, at 200 references a second. With `--end-share 1` each sandbox lives on one host, which is the best case for cells.

| Calls that nodes answered for a reference; relayed ones count twice | By the name's hash | On the host's shard |
|---|--:|--:|
| `AddLayers` and `Publish`, of which callers made 0.5 | 0.87 | 0.53 |
| `Release` and `CloseSandbox` | 2.1 | 1.8 |
| `OpenNewSandbox`, `LookUpSource` and `ExpireForwards` | 0.21 | 0.48 |
| Packets, most of which are fixed costs at this rate | 121 | 118 |
| A fork and its open, p50, ms | 169 | 303 |

Checkpoints do lose their relay. But the anchor must ship its choice before the other shard begins, so every fork waits for two writes of the log, and so does its early hold.
Three references in four are pins of any snapshot, which no placement helps, and in the usual load two opens in three are on another host. So the default stays the hash.
Cells would pay for sandboxes that make hundreds of checkpoints on one host. Moving a sandbox after its start would serve those without slowing a fork.

## Seven nodes and three

Seven nodes relay nothing, so their extra cost was never relays. They had twice the shards, and each got too few packets for the 4 ms beat that three had. That beat now begins at 1,000 packets a second, and not 2,500. [Chores ride](lateness.md#chores) too.

A commit also needs only one follower. So a shard that makes over 80 commits a second sends each entry at once only to its quicker one, and gives the other all of 100 ms in one message.
A commit that takes twice its usual time goes to both, and so do the next. On cores that were full, nearly all did, so there it saved nothing.

**A quiet machine did not show the gain.** Both clusters ran side by side on 32 cores, three times each with be214747 and with 8c5ccf2d. The second has many other changes, which add a call to each open and write the log more often.

```sh
tidemark-lab bench --production --large-bucket=false --nodes N --shards N+1 --node-cores TEN --layers 30000 --working-set 10000 \
    --holders 600 --holds 6000 --workers 5 --rate 8000 --warmup 6s --duration 8s
```

| The nodes' µs for a reference | Three nodes | Seven | Their ratio, run by run |
|---|--:|--:|--:|
| Before | 720, 673, 665 | 1,088, 1,023, 1,012 | 1.51, 1.52, 1.52 |
| After | 738, 704, 687 | 1,006, 1,007, 1,026 | 1.36, 1.43, 1.49 |

The target is 1.3, and 400 µs. The seven's load was 55 to 3,500 ms late on its six cores, so their times say little; a pin's p99 there was 135, 226 and 5,571 ms before, and 268 to 412 after.
The beat and the spare follower were not timed alone. With two shards at 220 commits a second each, the spare took a commit's messages from four to three.
On sixty machines a reference cost 10.9 packets and 1,270 µs at 80,000 a second, against targets of 6 and 400. The estimates above leave out TCP's acknowledgements and the store.
