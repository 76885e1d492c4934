# Retries, failover and abandoned requests in the SDK

## The problem

Every call of the API can be repeated, so the SDK's questions are *when*, *where to*, and *who finishes a request that its caller has left*. Three needs pull against each other:

- A frozen node neither answers nor hangs up, and its shards should stall for under 2 s.
- A cluster that is merely slow must not be sent its backlog a second time.
- One process should carry tens of thousands of calls a second.

## When to give up on a try

| Option | What happened |
|---|---|
| A fixed timeout of 1 s | Tried by setting `firstTimeout` to 1 s. A fake cluster whose commits take 2 s gets the pin twice, and `TestSlowClusterGetsNoRepeats` fails. |
| Probe the node, and leave it if it is silent | Tried by dropping the second condition below. The same test fails when all nodes stand still together, which is also what a pause of the client looks like. |
| Send a second copy after a delay (hedging) | Not tried. It adds load exactly when latency rises. |
| **Cut a try short only on evidence** | Chosen. |

One goroutine looks at the list of tries every 50 ms, so a call has no timer. When a try has waited 250 ms, its node and one other are asked for the topology. The try is cut when:

1. its node has said nothing for 600 ms since that probe, *and* another node has answered at the end of that time;
2. its shard has a new leader, and it is 500 ms old; or
3. it is 4 s old. This is for a request that the network swallowed. The next try gets 8 s, and so on.

Against fake nodes, a call leaves a frozen node after 0.9 to 1.1 s and a deposed leader after about 0.55 s. `Check`, `DryRunMark` and the other long calls are exempt from all three rules.

At first they were exempt from everything, and that was a hang. At 52f2800, `fsck` of 3 million rows took 12 s. With a leader frozen in mid-check it had not ended after 60 s, though the shard had a new leader. A frozen node's kernel answers TCP's keep-alives, so it never would have. Now a long call leaves a node that has been silent for 10 s while others answer, and begins again. A change of leader alone does not end it, since the old leader still has the rows and may be nearly done.

Rule 1 had a race. When all nodes had stood still together, the first to answer was evidence against the rest, and a call was repeated just as the cluster came back. On two starved cores, `TestSlowClusterGetsNoRepeats` failed 7 to 15 times in 200. Now the 600 ms begin again at such an answer.

Rule 2 has since lost its 500 ms ([failover.md](failover.md)).

The first tests of rules 1 and 2 could not fail. With either rule switched off they still passed, because rule 3 rescued the call. They now read from the error which rule made the cut, and each fails without its rule.

On three real nodes (`TestJobGoesOnWithoutAnyOneNode`, six workers, a busy machine), no call failed. Every shard had finished seven more rounds of the job 1.0 to 1.5 s after a node was killed, and 1.7 s after one was frozen; with no fault that took 0.8 s.

Backoff starts at 10 ms and grows by half, with jitter, up to 2 s. After `unavailable` the next try goes to another node. After `overloaded` it goes to the same leader, since a relay would only add work.

## HTTP/1.1, not HTTP/2

The first version used h2c, on the guess that one shared connection would be the cheaper. It was wrong. A `Pin` with a 20-layer reply, a server that sleeps 2 ms, 256 callers, `GOMAXPROCS=6` and `GOGC=400` on each side, two runs of 3 s, on a busy 32-core machine (load average 38):

| | Calls a second | Client CPU a call | Server CPU a call |
|---|---|---|---|
| Router, h2c | 9,900 and 8,700 | 244 and 257 µs | 254 and 266 µs |
| Router, HTTP/1.1 | 57,300 and 53,400 | 98 and 106 µs | 81 and 85 µs |
| Bare generated client, HTTP/1.1 | 54,400 and 80,000 | 96 and 70 µs | 79 and 64 µs |

The noise is too large to say what the router itself costs. Several h2c connections were not tried.

The price is a connection for each call under way, and a stall of 1 s at 30,000 calls a second would use up the host's ports. So at most 512 tries are under way for each shard, and the rest wait in the client. A bound for each node (`MaxConnsPerHost`) would let one shard's election hold up the node's other shards, and the probes too. `Publish` and `Seal` wait for the store, so they have 512 of their own, as do heartbeats and fences. A call that is refused as overloaded [keeps its place](failover.md#the-queue-after-a-failover).

## Abandoned requests

Holds never expire, so a `Pin` or `AddLayers` whose caller has gone could keep a chain until the host is fenced. Looking for the hold with `ListHolds` is not enough, because the request may still be on its way. So the SDK repeats the request until its answer is final, even though that may be what grants it, and then releases the hold. `Close` waits for this.

An abandoned `Publish` is left alone. Repeating it would make a snapshot that nobody asked to keep, and deleting that could take one that somebody has already listed. The `Draft` keeps the token, so calling `Publish` again learns the outcome and never makes a second snapshot.

Not covered: a process that is killed before it settles. That needs the tokens on disk.

## A surprise

When a request cannot be encoded (a string that is not UTF-8), Connect returns the error and *also* sends an empty request. A test found it, because the fake node granted a hold for it. An empty `PauseCollector` would have paused shard 0. The router now stops that request.
