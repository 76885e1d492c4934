# Calls in batches

## The problem

Each call on a trunk had a goroutine, a context, a timer and a channel, and each socket had a goroutine that nearly every packet woke.
Carrying calls was [a quarter of a reference's cost](ten-times.md#the-budget), and most of a pin's time was the wait for its group to be cut.

## What was built

- **A call is four functions** (`shard.Call`): prepare, decide, reply and end. The blocking method runs them in turn, for JSON, relays and the simulation.
  `server/batched.go` runs them for up to 48 calls in one goroutine, which wakes each arbiter once and writes to each socket once.
- **A context that refuses to wait** (`batch.Hurry`) cancels itself when anybody asks for its `Done` channel. So the rules for credentials, grants and admission needed no second version.
  A call whose context was cancelled is repeated in a goroutine. So are relays and requests over 4 KiB.
- **One poller** watches all trunks. While many are busy it looks only once a millisecond. TLS is polled too, because `crypto/tls` can be read again after a timeout.
  A connection's own goroutine takes over for half a frame, a caller that must wait for its turn, or a socket that is full. So those stall nobody else.
- **A beat** of 2 ms for cutting groups, which follows the wall clock, so that a node's shards cut together. It doubles, up to 8 ms, while commits are slower than the quickest recent one.
- One timer for each connection ends its overdue calls, and one goroutine waits for each write to the bucket.

The plan had a fixed poller for each four cores, which would also have made the replies. A goroutine for each batch uses as many cores as the load needs,
and keeps the queue where [the door](overload.md) measures it. The event-loop libraries own their listeners, and a trunk begins as an upgraded HTTP connection, so none was tried.

## What each step gained

Three nodes shared two cores of a very busy virtual machine, with 500 clients and pins alone. Each row ran twice, in turn.
`lab/alternatives/unbatched` has the switches. At this low rate much of the cost is paid by time or by commit, so **these figures are no measure of capacity.**

```sh
tidemark-lab bench --fleet --large-bucket=false --pin-share 1 --rate 3000 --holders 500 --holds 500 --workers 1 \
    --layers 20000 --working-set 3000 --token-window 8s --warmup 3s --duration 5s --node-cores 0-1 --profiles p
```

| Step | The nodes' µs for a pin and its release | p50, ms | p99, ms |
|---|--:|--:|--:|
| A goroutine for each call and each socket | 556, 543 | 9.0, 9.1 | 54, 34 |
| Batches | 534, 539 | 8.2, 8.4 | 34, 76 |
| And the poller | 497, 499 | 8.4, 9.0 | 31, 30 |
| And the beat | 559, 551 | 5.4, 6.4 | 22, 27 |

So the beat spends what the other two save, and takes a third off the median.

The gain shows under load. On a 32-core machine whose host was busy, the standard mix ran three times at 30,000 a second, with 2,000 clients, six shards and two million layers.

| | Served | Pin p50, ms | p99, ms | The nodes' µs for a reference |
|---|--:|--:|--:|--:|
| Before (d294233b) | 3 to 23% | | | |
| Batches and the poller (db12a691) | all | 16 to 24 | 41 to 120 | 413 |

With the nodes on eight of its cores, a6c4da2c held 17,000 to 24,400 a second, where 1eaaa134 held 5,000. A reference took 290 to 400 µs, and a pin's p99 at 12,000 a second was 7.5 to 14 ms.
Of 48,000 offered, it served 24,000 to 38,000, and then recovered.

## What stands between this and 180 µs

Of those 413 µs, 142 were the calls with their sockets, 51 decisions with their tickets, 34 applying them, 28 shipping the log and 20 signing. Nothing else had 20.
In a saturated run on one core, the sockets alone took 92 µs, refusals included.

**The roofline's wrong guess was 10.6 µs for a socket's write and read.** That holds for one warm socket. With thousands, a write alone took about 30 µs here.
On loopback it includes the receiver's TCP: `perf` had 6 of the 10 points that sends took under `__netif_receive_skb`. A reference needs 2.5 such writes.
In the rest, no function of ours had more than 3%. So the next large gain is to [send fewer packets](fewer-packets.md), such as by letting a release ride with its host's next call.

Replies are still made as messages and then encoded. That encoding is 3% of the nodes' CPU, which did not seem worth a second encoder.

## Overload

With three nodes on one core and 500 clients, 4,000 references a second made calls wait for seconds, until leaders changed and the run could not end.
A call stops counting at the door after 0.4 s, so the door admitted as many as a whole, quick core could serve. Each node had a third of a slow one.

| Change | Effect |
|---|---|
| The poller is woken through Go's own poller, as Raft's sockets are, and not by its timer alone | Not enough by itself |
| The door narrows in proportion once goroutines wait over 15 ms | 2,050 a second were served |
| One plain call at a time while a client's first trunk is slow | Not timed. Each call had opened a connection of its own. |
| A ping only after a whole tick with no reply | Not timed |

`lab/overload -shards 3 -clients 1000 -snapshots 30 -steps 2000x2,5000x2,10000x4,20000x4,2000x7` ran once on each version, with the nodes on one core.

| | At 5,000 offered | Granted at 10,000 | At 20,000 | The p99 of each second afterwards, ms |
|---|---|--:|--:|---|
| Before the batches | 556 failed | 6,250 | 5,490 | 5,001, 5,000, 57, 64, 84, 79, 48 |
| With all of the above | none failed | 6,690 | 6,640 | 5,001, 5,000, 37, 43, 35, 8, 11 |

The second version also has the cheaper rows and signing of the commits between them.

**With 2,000 clients on three cores, overloads still collapsed:** 6,000 a second of the standard mix got 128, and 7,000 pins of one snapshot got 1,400 and 4,700.
But the generator was seconds late in those runs, so they do not show whose limit that is. Each node also got 7,000 probes, and a client that makes one call a second has nothing to hold back.

## Mistakes

- The poller's alarm was never disarmed, so an event could be missed until the next one came. A test of a slow reader hung, before the change landed.
- The first version passed by `Local.Release`, and so did not ask whether another's holder still lives. That is now a planted bug.

## Not measured

A pin's p99 at 8,000 a second, 40,000 pins of one snapshot, and the capacity with TLS and grants all need more cores than these runs had.
In one overloaded profile, TLS and authorisation were 13% of the nodes' CPU, and calls in goroutines 3%. A tenant's places on a shard now grow with the cores, since by estimate 256 allow only 6,000 references a second.
