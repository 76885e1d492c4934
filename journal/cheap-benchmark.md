# A benchmark that can show ten times the capacity

## The problem

At saturation, the nodes of 1eaaa134 took 917 µs of CPU for a reference, the local store 341 µs, and the generator 300 µs. With a catalog that cost nothing, the other two
would have filled 32 cores at 50,000 references a second. The proxy behind `--store-delay` took four more cores at 8,000 a second, and made the p99 too noisy to compare.

The benchmark also left out things that a real fleet pays for: heartbeats, expiring tokens, listings of a large bucket, and sandboxes.

## What each change gains

These are µs of CPU for a reference, with one node, one shard and one worker, in one run each. They had three cores of a machine whose load average was over 120.
Everything there costs two to three times as much as on a quiet machine, and low rates pay for more wake-ups. So only the ratios mean anything.

| | Node | Store | Worker |
|---|--:|--:|--:|
| **1,200 a second, 100 clients** | | | |
| The local store and the SDK, as before (`--disk-store`) | 1,016 | 649 | 716 |
| The memory store and the SDK (`--sdk`) | 1,098 | 243 | 719 |
| The memory store and the lean client | 1,146 | 250 | 506 |
| **2,000 a second, 200 clients** | | | |
| The memory store and the SDK, which overloaded the cores | 831 | 220 | 732 |
| The memory store and the lean client | 822 | 185 | 385 |

Together the store and the worker now cost a little over half of what they did. **That misses the aim of 110 µs for both.** Applied to the first figures, it is about 330 µs.
That is enough to show ten times on the same cores, if the nodes get four: 44,000 a second would take 15 of the other 28. It is not enough for 100,000 a second on one machine.

A third of the lean worker's time is in system calls, and a seventh in Go's scheduler. A reference is 2.5 calls and about 0.8 transfers, each with a packet and a wake-up in each direction.
The next step would be one polled loop in each process, with no goroutine for a call. [The nodes need the same loop](ten-times.md#the-batched-path), so it should be written once.

## The store

| Option | Outcome |
|---|---|
| The local store on a tmpfs | That is the 341 µs. It spent 43% in the kernel and 15% on signatures. |
| A stub that says yes to everything | Not built. It could show neither a lost object nor reclamation, and the log needs conditional writes. |
| Keep only the layers' checksums | Not built. Holds read and verify their chains. |
| Keep all bytes in memory | Not built. At 100,000 a second, the layers that stay would take about 40 GB in ten minutes. |
| **Keep a layer's first eight bytes, from which the others follow** | Chosen. The store compares every byte first, and keeps any other object whole, so it loses nothing. |

It still checks every signature, so that a node cannot gain by signing wrongly. Its delay is a sleep in the connection's own goroutine.

Uploading 200 million objects would take hours. So the store is told the ranges of the synthetic rows' serials, and keeps one bit for each. Listings, HEADs and DELETEs treat those as empty objects.
This at once showed that [the bucket scan is not paced](ten-times.md#small-changes).

## The generator

The first guess was that most of the worker's cost was `http.Transport` and new goroutines' stacks. So it got a leaner transport under the SDK, reused its goroutines, and collected its heap half as often.
None of these was measured by itself. Afterwards its profile was still flat: 11% in system calls, 13% in allocation, and the rest spread over clones of requests, the ledger, the watchdog, contexts and timers.

So the five frequent calls now bypass the SDK. That is a second client, which can drift from the first. Three things bound the harm:

- It has no logic for failure. Whatever does not succeed at once goes to the SDK's router, under the same token.
- The workload and its checks are written once, over both clients.
- A node that speaks another version of the trunk refuses it, and the run says so.

It differs from the SDK in small ways. It never settles an early answer, which the SDK does only after 15 s with no reply from that shard. It takes a roll call for a violation.
Heartbeats use the SDK's connections, so a node has more idle connections than a real fleet would give it. Whoever changes what the SDK sends must change `lab/bench/lean` too, and compare with `--sdk`.

## A second round

| Change | What it gained by itself |
|---|---|
| Uploads, and a chain's reads, are pipelined, and the store's buffers hold whole layers | With the nodes' leaner requests, the store went from 177 to 128 µs at 1,500 a second. |
| One polled loop reads all trunks, and arrivals share their deadlines | Nothing at 1,500 a second: 396 µs before and 402 after. The first run was saturated, and so had fewer wake-ups. |
| The store reads a DELETE's keys without `encoding/xml` | 4 µs for each key |
| It parses a presigned URL's query once a second | Nothing that could be measured |
| A layer's bytes are made when they are read, and there are more workers with fewer threads | Not measured |

The loop first took 64 connections in each turn. A worker that had one thread and too little CPU then fell 5 s behind, and stayed there. It now takes all that are ready.

At 4,000 a second on the same three busy cores, the store took 56 µs and the workers 161, beside the nodes' 516. A third of the workers' time is system calls, mostly for each call's own packet, which a real fleet sends too.

On 32 cores whose host was busy, db12a691 with `--fleet` at 30,000 a second took 52 µs in the store, 205 in the workers and 413 in the nodes. **That misses the aim of 100 µs for the first two.**
At those costs the machine is full at about 48,000 a second.

The catalog's log takes 83 bytes of the bucket for each loaded layer, and more with each base. With the collector's slack, the store would have needed more memory than a replica. So the log's objects go to a file.

Loading a layer takes 12 µs of all processes' CPU, of which 2.6 are in its shard's arbiter. So 200 million should take two to three minutes with twelve shards on 32 cores, and at least 90 GB of disk.

## Earlier versions

`--node-binary` drives the nodes of 1eaaa134 with either client. They issue no tickets, so the holders take none.

It does not drive 294d02c. Those nodes have no trunk, lack most of today's settings, and list multipart uploads, which the memory store does not have.
Run that version's own benchmark, with its nodes confined to the same few cores. The nodes are then the limit, whatever the generator costs.

## A first search for the capacity

1eaaa134 and c51129f5 ran in turn on 32 cores, with `--layers 200000 --working-set 20000 --fleet --node-cores 0-11 --rate 6000 --find-capacity --duration 50s`.
The search found 0, 0 and 1,500 references a second for the old nodes, and 0, 0 and 12 for the new. The cores waited under 2 s for their host in the first two pairs, and 74 and 205 s in the third.

That is no capacity of the catalog. `--fleet` includes the listings of a large bucket, and neither version paces its scan. The nodes used about six cores at 12 references a second,
and a pin's p99 was near 50 ms at any rate. Use `--large-bucket=false` until the scan is paced.
