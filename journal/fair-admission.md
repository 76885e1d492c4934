# Fair admission

*The governors and the waiting queues of this entry have since been [replaced](one-door.md).*

Nodes limited each caller's memory, but not its rate. `go run ./lab/flood` shows what that meant. A quiet tenant starts
100 sandboxes a second, on three nodes that have two cores each, while another floods them and never backs off.
All figures are the quiet tenant's p99 for `Pin` and `AddLayers` together, in milliseconds, over 4 or 5 s.

The machine was shared, with a load average of 30 to 130 on 32 cores. With no flood the p99 was mostly 4 to 20, and once
67. So single figures are rough, and this should be repeated on quiet machines.

| The flood | No admission | 1. Places | 2. Rates and the governor | 3. As it is now |
|---|--:|--:|--:|--:|
| One host pins 58 layers, with URLs | 1,312 | 68 | 24, 12, 28 | 19 |
| The same in JSON | 207 | 86 | 36, 11, 18 | 12 |
| One host adds 60 layers at a time | 246 | 151 | 36, 16, 21 | |
| Calls that its role may not make | 2,713 | 21 | 97, 12, 34, 11 | |
| Pins with no grant | 260 | 10 | 11, 10, 7 | |
| `GetTopology` | 46 | 31 | 12, 10, 26 | |
| A user lists 1,000 snapshots with sizes | 1,840 | 21 | 17, 34, 32 | |
| Seals of 60 layers that were never uploaded | all failed | | over 5,000, twice | 59, 33 |
| Twenty hosts of one tenant pin | 140 | 168 | 61, 56, 69, 24, 29 | 17, **2,375**, 29, 16, 14, 25 |

We blamed the run at 2,375 ms on the machine's disk. It was very likely [a bug](#5-calls-that-wait).

## 1. A fixed number of calls in progress

The first idea was that a caller with only 32 calls in progress can put only 32 ahead of anybody else, so that no rate is
needed. A call that finds no place waits, and the node stops reading its trunk. That beats refusing, which is work too:
unlimited, a host got 38,000 refusals a second. A refused call keeps its place for 100 ms. Any call loses its place
after that long, or a dead shard would stop a host's calls to the others.

It was not enough. A few calls in progress still keep every core busy, and each of the quiet tenant's calls then waits for
the scheduler on every node that it passes. `GetTopology` ran at 151,000 a second within its 32 places.

## 2. A rate for hosts, and a governor for tenants

A real host makes about a dozen calls a second. So a call now keeps its place for at least 10 ms, which is a fixed rate.

No fixed rate suits a namespace, since one tenant may be the whole fleet. We considered shrinking its share whenever
others' calls are slow. But a slow disk makes them slow too, and would then starve the largest tenant for nothing.
The governor looks at the one thing that a heavy tenant takes from the others, which is CPU. It acts only
while a goroutine waits over 2 ms to run, and a lighter tenant is present.

With twenty hosts, the refusals of calls that overflowed their namespace's queue became the load, at 16,000 a second.
A host that is told to back off now loses that place for a second, and there are 1,700.

## 3. Work that outlasts a turn

Losing a place after 100 ms lets slow calls pile up, and a caller can make its own calls slow. A seal of 60 missing layers
costs the caller nothing and the store 60 requests. That flood stopped the cluster, with all the limits above in force. A penalty for
`layer_not_sealed` did nothing, because those calls had lost their places before they were answered. So seals and listings
now have places of their own, which they keep until they are done.

A stolen host could also fill the queue of a tenant whose sandbox it runs, and delay that tenant's other hosts. Each caller now has 16
places on a shard before it joins its namespace's queue. With `-own-host`, the p99 was 5 to 29 ms in five runs, and 60 in one.

## 4. What comes before a call

A second reviewer wrote a flood for every call, and for what needs no credential. [The results](runs/tenants.md) have the figures.
`lab/flood` now also times a sleep and a sync of its own, so that a stall of the machine can be told from one of the nodes.

**Pings stopped the cluster.** Sixty connections that sent HTTP/2 pings took all six cores, and the quiet tenant's calls timed out. No handler ever sees such
a frame. A node now reads a caller's HTTP/2 connections at 1 MiB a second in all. We thought of giving bytes back for each admitted call, but the
attacker would earn those too. Strangers' requests and handshakes now have places, by their address. The price is that whoever shares an address
with a flood waits behind it for new connections.

**A thief could fill a small node within its fixed rates,** by making every call at once. The governor knew only of pins, new layers and publishes. Each node
now has a second one, for the callers' own places. It spares a caller with under a fifth of all calls, or a fleet that fills a node would have its scheduler slowed.

**The governor can be turned against an honest tenant.** It slows the heaviest namespace whenever the node is short of CPU, whoever has caused that. Beside a thief,
a tenant with 600 sandboxes a second sometimes had a median of over a second. We take this to be the cause, and did not trace it. A namespace now keeps
1,000 places a second for each core, where it had 500 in all. That lets a flood by many hosts take more, too.

**A timer for each turn** took 1% of a node's CPU to start, and most of them then woke a goroutine. A turn now has only a time at which it ends, and its places
are taken back when another call needs them. The machine was too busy to measure the gain.

## 5. Calls that wait

The flood by twenty hosts did no harm in most clusters, and stopped the quiet tenant in about one of four, with the nodes' cores mostly idle. Those were the clusters in which the
two tenants' snapshots shared a shard: with `-shards 1` it happened every time. Each host could have 512 calls waiting for its places there, before
they counted against its tenant. Twenty hosts so passed the server's limit of about 5,400 calls for a shard, which refuses anybody's. A tenant may now have 2,048 calls on a shard, waiting or not.
Three such tenants together could still reach the server's limit.

We also tried penalties of random length, in case the hosts' calls came in waves. On a busy machine that made no clear difference, so it was not kept.

## What is not limited

Floods from many addresses, and requests that are sent in tiny TLS records. The collector's work for a tenant that adds and
abandons layers is bounded only by its quota of open uploads.
