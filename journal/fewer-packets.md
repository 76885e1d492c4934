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
| In codecs and contexts | 59 | 31 |

Those are one profile of each. The node's total did not move in them, at 409 and 413 µs: a lone node ships its log as fast as it can, and spent the saving on that.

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
