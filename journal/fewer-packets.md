# Fewer packets and wake-ups

## The problem

After [the batches](batched-calls.md), a reference still cost the nodes 290 to 400 µs, against a target of 180. At 8,000 a second they used six cores, against four.
Calls and their sockets were a third of that, since each of a reference's 2.5 calls had a packet in each direction.

Unless they say otherwise, the figures here are from nodes on two cores of a very busy virtual machine. Compare them only with each other.

## Releases that ride

| Option | Outcome |
|---|---|
| A list of releases inside `Pin` and `AddLayers` | Not built. They would have to be for the same shard, and each would need its own authorisation, settlement and error. |
| The node holds a release's reply while the connection has other calls in progress | Not built. It needs no new method, but by estimate saves only half of the writes, because the other call often ends first. |
| Both ends hold the frame, each with a timer | Not built. Whoever then wants the release could not hurry the node. |
| **Both ends hold the frame with no timer, and the client repeats the release if it must** | Chosen. A release can always be repeated, so hurrying, a quiet connection and every failure are one case. |

The request waits for the connection's next frame, and a successful reply for the next one back. The node checks and decides it like any other release.
A connection carries riders only while its calls average under 0.7 s apart, so a quiet host is never delayed. After 2 s the client sends an ordinary release.

| One node, 3,500 references a second, 600 clients | Before | Riding |
|---|--:|--:|
| Packets that the node writes for a reference, by calculation | 2.5 | 1.5 |
| Its µs in the callers' sockets | 47 | 26 |
| The same with three nodes, at 3,000 a second | 58, 71 | 42, 48 |
| The generator's µs in those runs | 214, 222 | 182, 191 |

The lone node's total did not move, at 409 and 413 µs. It ships its log as fast as it can, and spent more on that. The runs with three nodes differ in other commits too, and went from 524 µs to 488.

A program asks for it with `client.Unhurried`. The agent does for the holds that a checkpoint or a merge leaves behind, but **closing a volume hurries its releases,** since a caller waits.
The benchmark lets all its releases ride, so an agent gains less than it shows. Reclamation can be up to 2 s later.

## A pass over the log for each head

To name the members in a head, the shipper replayed all of Raft's entries in memory, of which there are up to 8,192. It did that twenty times a second, under the log's lock.
It was 4.6% of the lone node's CPU above. It now starts at the last shipped entry, unless the members have changed since.

## Threads that follow the load

A commit passes through about sixteen hand-overs on its three nodes. While Go has an idle thread, each of them wakes one.
A build with switches changed one setting each second, at 8,000 references a second on 32 cores. **That machine's host was badly contended,** and each row is only two seconds.

| Setting | The nodes' cores | A pin's p50 and p99, ms |
|---|--:|--:|
| 32 threads for each node | 6.0, 6.5 | 18, 86 |
| 4 threads | 5.9, 5.5 | 16, 72 |
| 2 threads | 4.2, 3.9 | 19, 45 |
| 32 threads; groups cut, and sockets read, every 4 ms | 5.3, 5.3 | 18, 31 |

A fixed number would limit bursts, so `internal/base/threads` sets `GOMAXPROCS` from the load. It doubles the threads within 50 ms of their saturation, and takes them away until they are 70% busy.
It adds some while more than 2% of goroutines wait a millisecond, so it gives up the saving before the latency. Each collection of the heap gets extra threads. Setting `GOMAXPROCS` turns all that off.

| By itself, on 32 cores, three runs each | Before | After |
|---|---|---|
| The nodes' cores at 8,000 a second | 6.0, 5.2, 5.5 | 5.4, 5.4, 5.2 |
| Their µs at 30,000 | 361, 374, 364 | 356, 365, 349 |
| A pin's p99 there, ms | 121, 561, 23 | 17, 15, 122 |
| The generator's lateness at the p99, ms | 38, 175, 4 | 3, 3, 15 |
| The cores' wait for their host, s | 144, 100, 35 | 100, 12, 72 |

**So the guess was wrong: it saves about 3%, which is within the noise.** On a quiet machine even two fixed threads saved nothing, and doubled the p99.
It stays because no process's collector can now fill all the cores, which seems to help the tail. The benchmark's workers and store use it too.

## A beat that follows the packets

The beat used to lengthen only once commits had slowed. But a commit costs its three nodes about a millisecond of CPU, whatever its size.
These runs had 32 quiet cores, 2,000 clients and real syncs, and changed the setting each second. Each figure is one run's median of three seconds.

| Rate | Beat | The nodes' cores | A pin's p50, ms | p99 |
|--:|---|--:|--:|--:|
| 8,000 | 2 ms | 4.3, 4.7 | 5.0, 5.1 | 10.5, 10.0 |
| | **4 ms** | 4.0, 3.9 | 6.3, 6.3 | 10.2, 10.0 |
| | 4 ms, and sockets read once in each | 3.2, 3.4 | 6.4, 6.5 | 12.3, 13.1 |
| 30,000 | 2 ms | 10.1, 10.6 | 5.7, 6.4 | 12, 14 |
| | **8 ms** | 8.2, 7.9 | 10.2, 10.3 | 17, 16 |
| | 8 ms, sockets read twice in each, and batches of 256 | 7.7, 8.0 | 12.7, 12.8 | 20, 21 |
| | Also four threads, and seals gathered for 16 ms | 7.2, 7.7 | 12.3, 12.3 | 23, 21 |
| | All that with 16 ms | 6.8, 6.8 | 23, 24 | 37, 36 |

So a node's beat is now 4 ms from 2,500 callers' packets a second, and 8 ms from 10,000. Under the longest it also reads its sockets twice in a beat, takes 128 calls in a batch, and gathers seals for 16 ms.
The first two of those gained about 3% together at capacity, which is near the noise. The third was not timed alone.

Counting a shard's decisions was the other option. That would slow a few callers that wait for their answers, and would leave a node with many shards on the shortest beat. Packets count only when they move from one socket to another.

Two more runs compared the finished rule with the old one at 8,000 a second: 4.3 and 3.8 cores against 4.9 and 4.6, and a p99 of 11.0 and 10.5 ms against 11.6 and 10.7.

## What failed

Most of these ran beside an unchanged cluster, at the same time on the same cores, which repeats to about 3%. Runs in turn differed by far more.

| Trial | Result |
|---|---|
| A profile-guided build | 1,027 and 1,010 µs against 991 and 1,027. No gain. |
| Huge pages for the heap, the rows and the program's text, before measuring | 6% less in each of three runs. A first trial in turn had shown nothing. |
| Merging the used memory into huge pages in the background (`lab/alternatives/huge-heap`) | 2 to 4% **more.** Each merge took 14 ms at the median, and whoever touches that memory waits. |
| Reading the sockets, or gathering seals, in step with a 2 ms beat | Within 1% |
| Gathering seals for 20 ms at a low rate | 2% less, and a publish takes 14 ms longer |
| `O_DIRECT` and `O_DSYNC`, in a loop of writes | 53 µs of CPU for a sync, against 78. Not built, for about 0.1 core. |
| Waiting 0.5 ms before each write of the log, so that more shards share it | Up to 9% less, but the p99 went from 12 to 17 ms |
| A generator that reads its sockets once a millisecond | 5% of its CPU at 30,000 a second, and adds 0.8 ms to what it measures |

## TLS and grants

The earlier comparison also changed the generator, from the lean client to the SDK. With the SDK on both sides, the nodes took 1,347 µs against 1,205 at 1,000 a second, and 471 against 384 at 20,000 on the contended machine.
No check has more than about 2% of their time. In the first of those runs a pin's p99 was 348 ms. All of that came from two seconds, in one of which the generator collected its heap. In most others it was 7 to 13 ms.
**The capacity with grants has not been measured.**

## What stands between this and the targets

| Target | With all of the above, in runs of 20 s that changed settings |
|---|---|
| Four cores, and a p99 of 10 ms, at 8,000 a second | 3.8 to 4.3 cores, and 10 to 11 ms. At 20 a second the same fleet already takes a core, in wake-ups for roll calls, heartbeats and small commits, and in marks and digests. |
| 180 µs at capacity | 220 to 229 µs with 32,000 a second on eight cores, where the p99 was 45 to 118 ms |
| 60,000 a second on the whole machine | The nodes took 242 µs, the store 36 and the generator 160. The p99 was 80 to 300 ms, and the generator itself 13 to 30 ms late. At 50,000 the p99 was 51 to 89 ms. |

The last profile is from before the longer beats, at 3,000 a second on two cores, so it overstates what is paid for each commit.

| Of 488 µs | |
|---|--:|
| Raft and its log. Their sockets are 34, and no other function has more than 7. | 112 |
| Deciding, applying and reading rows; the collector and the shipper | 138 |
| Calls. Encoding is 13, decoding 12, and nothing else has more than 4. | 86 |
| Callers' sockets | 45 |
| Go's scheduler and collector | 41 |
| Signatures, tickets and receipts | 29 |
| HEADs, witnesses and questions about losses | 23 |
| The rest | 14 |

With 1.5 packets each way, and the 30 µs that one costs here, the [roofline](ten-times.md#the-roofline) is about 80 µs.
The gap is spread over everything. Decoding one small request takes 5 µs in a node, which suggests that nearly every step waits for memory, though these machines have no counters that could show it.
A reference allocated 33 KB, in hundreds of places. The next step would be calls that allocate nothing, with their own codecs.
Relays and forwards still take a goroutine each. They were under 2% with three nodes, and were not measured with more than ten, where relays matter.

## Two of them timed alone

Each pair of commits ran in turn, three times, on a 32-core machine of its own. Every run served all of 30,000 references a second, with no miss or violation.

| | The nodes' µs for a reference | A pin's median, ms | Its p99, ms | Waited for the host, s |
|---|--:|--:|--:|--:|
| Before riding releases, 374769be | 415; 404; 394 | 6.7; 6.0; 6.5 | 18; 15; 15 | 5; 2; 36 |
| With them, 05f06aa2 | 373; 368; 374 | 6.1; 5.9; 6.2 | 15; 15; 19 | 4; 1; 65 |
| Before the longer beat, d11e615d | 358; 331; 296 | 5.9; 5.5; 5.4 | 14; 12; 11 | 9; 1; 0 |
| With it, 71b0f73c | 250; 247; 225 | 11.9; 11.1; 11.3 | 19; 18; 18 | 1; 1; 0 |

So riding saves about 8% of the nodes' CPU. The beat saves 25%, and doubles a pin's median at that rate.

```sh
bin/tidemark-lab bench --fleet --large-bucket=false --working-set 20000 --keep-holders --warmup 10s --duration 8s --shards 6 --rate 30000
```
