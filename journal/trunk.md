# Many calls on one connection

## The problem

A reference takes about 3.3 calls. With a fake node and a 20-layer reply, one call cost about 100 µs of
CPU in the client and 83 µs in the node over HTTP/1.1, and 250 µs on each side over Go's HTTP/2
([sdk-retries.md](sdk-retries.md)). In a profile of the baseline at 3,000 references a second, serving
HTTP took 17.6% of the nodes' CPU, more than the arbiters (12.5%), and the load generator needed half
as many cores as the nodes.

## Options

| Option | |
|---|---|
| A batch call in the API | The slowest member of a batch holds up the rest, and a Publish waits for the store. Not built. |
| A Connect or gRPC stream | The library's way, but on the HTTP/2 that had just measured worst. Not built, so this is a judgement and not a result. |
| **Frames on an upgraded HTTP/1.1 connection** | `internal/transport/mux`. The same messages and the same door. A client that is refused makes plain calls. |

With the copies of ancestors ([key-layout.md](key-layout.md)), which were added at the same time, capacity on one
32-core machine with 3 million layers went from 5,245, 6,440 and 5,563 a second (294d02c) to 9,307,
6,472 and 8,768 (a1d94dc). The generator's CPU for a reference fell from about 950 µs to 520 µs. The two
changes were not timed apart.

**What it costs.** A second way in, which has its own tests, fuzzers and frames in the torture proxy. An
independent review found six faults in my first version, among them that a panic in a handler killed
the node. And the gain needs many calls on a connection: 20,000 hosts that each send four a second
save the headers, but not the system calls.

## Packed chains

A 20-layer chain is about 3.8 kB and 140 allocations on each side, mostly IDs and keys that follow from
a shard and a serial. It now travels as columns, in about a quarter of that, and the SDK spells it out
in one buffer. It came with other changes, and was not timed alone.

## BBR

On separate machines at 20,000 a second, one generator would see a p99 of 212 or 369 ms in a window in
which its twin saw 22 or 32, while probes in the nodes showed no slow sync, apply or decision. My first
guess was a retransmission timeout. Then `sysctl` showed BBR, which by design cuts its window to four
packets for 200 ms every ten seconds; with all calls on one connection, all of them wait. Our sockets
now ask for CUBIC.

This is an inference, not a proof: it came together with packed chains. Spikes on one generator
alone became rare but did not vanish (two in the next four runs), and twice a single shard stalled for
half a second with nothing slow on its node. A watchdog that dumps stacks was added for the next run,
and the stall did not come back. The 30-minute run on 12 machines had 24 seconds with a p99 over
50 ms and no fault in them, many with a slowest pin near 270 or 510 ms. The nodes logged nothing at the six
that I looked up, and each had counted hundreds of TCP timeouts, so I suspect lost packets. [failover.md](failover.md) has
what came of that.
