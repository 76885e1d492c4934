# Pacing the calls that need the store

*The pacing of this entry has since been [replaced](one-door.md).*

`TestPublishesThatWaitForTheStoreLeaveRoomForPins` failed on a busy machine, with "the node does not answer pings" or "the shard is changing its arbiter".
It freezes the store and sends 6,000 publishes at once. The test has not changed. **It now fails less often, but it can still fail.**

## The cause

A shard admitted 2,730 publishes at once, whatever the store did. Under `-race`, a leader went from about 130 goroutines to 9,169, and had 2,813 open files and up to 1.8 GB.
The profile has no one hot spot: 46% is outside Go (presumably the race detector), and 15% is under `Shard.Publish`, most of it in `lookUpHoldings`.
Each publish costs about 2 ms in all, so seconds of work become runnable together. Go has no priorities, and Raft's timer must run every 30 ms.
So the leader stands still, another is elected, and the flood follows it there. The logs that were read show elections after stalls. Whether a slow leader was also moved was not settled.

## What was tried

Each row is two copies of the test at once, under `-race`, on a machine whose 32 cores had a load of 200 to 340. The samples are small, and that load varied.

| | Passed on four cores | Passed on two cores | Seconds on two |
|---|--:|--:|--:|
| Before | 0 of 2 | 0 of 2 | 108 to 111 |
| 1. Credit that follows the answers | 2 of 2 | 1 of 2 | 36 to 48 |
| 2. Also yield the CPU after each start | | 4 of 4 | 28 to 41 |
| 3. Yield only if no recent answer has paid for the start (chosen) | | 5 of 6 | 25 to 49 |

One copy alone on four cores passed 3 of 3 before.

1. A client's multiplexed connection has credit for 256 such calls, and each final answer earns two more. The credit drifts back to 256 within about a second.
   Other calls wait with no goroutine, and are refused after 2 s without any answer. The highest sample fell to 2,836 goroutines and 943 open files. But 256 calls a second were still too many for a node with less than half a core.
2. Yielding makes the starts follow the CPU too. But a healthy connection could then start only one call for each pass through the run queue, which would cap a busy node. That was reasoned, not measured.
3. So a call for which answers have paid starts at once, as it always did. The test's flood gets no answers, so 2 and 3 treat it alike.

In simulated time, a healthy burst of 6,000 starts within four round trips, and a steady 8,000 calls a second never wait. About 768 calls start before any is refused, which is more than the 512 that the Go SDK sends to one shard.

The benchmark ran once for each case, for 15 s on four shared cores, with variant 2. At 1,000 references a second it had no misses, with or without pacing.
Those cores cannot hold 8,000: the first 10 s served 711 a second with pacing, and 592 without. **That rate has yet to be repeated on a quiet machine.**

## What was not built

- **A limit on calls in progress for the whole node.** One stalled shard would fill it. And publishes wait for witnesses on other nodes, so two full nodes would wait for each other.
- **Pacing the connections between nodes.** They carry many tenants' calls, so one tenant's failures would delay the others.
- **A more patient client.** No run missed a ping once the calls were paced.

## What it costs

A client whose calls fail or hang at more than 256 a second delays its own other publishes and `AddLayers` on that connection, even those for a healthy shard.
`tidemark_call_seconds` counts neither the wait nor these refusals.
The test's one connection no longer fills a shard, so `TestAShardThatIsFullOfPublishesAdmitsAPin` now catches the planted bug `publishesShareWithPins`.

## What is left

- Nodes still stood still for up to 1.4 s, and the six last runs had 11 changes of arbiter. The suspects are the 768 calls that an HTTP/2 connection starts at once, and calls that are cancelled or sent to a new leader together. None of those is paced.
- The credit is for each connection, so thousands of hosts with one publish each are not paced.
- Pins and releases are still admitted by count and not by queueing delay, and releases do not go first.
- The SDKs have no budget for retries, and abandoned tokens are not cancelled cheaply.
- Raft has no CPU of its own, and a leader that is slow from its own load may still be moved.

## The benchmark with pacing

1eaaa134 and 76c33db6 ran in turn on 32 cores: `tidemark-lab bench --layers 200000 --working-set 30000 --rate 8000 --duration 20s`, with a local store and no tickets.
All six runs held the rate, with no miss and no violation, so pacing refuses nothing there. The second commit also has the log in the bucket, which explains the publishes. Times are in ms.

| Run | The cores waited for their host | Pin p99 | Add p99 | Publish p50 | Publish p99 | The nodes' CPU for a reference |
|---|--:|--:|--:|--:|--:|--:|
| Old 1 | 7 s | 14.0 | 18.4 | 23.9 | 48 | 1.24 |
| New 1 | 11 s | 19.1 | 25.0 | 74.8 | 124 | 1.28 |
| Old 2 | 19 s | 15.4 | 22.0 | 28.4 | 56 | 1.23 |
| New 2 | 8 s | 14.3 | 20.4 | 67.1 | 105 | 1.26 |
| Old 3 | 2 s | 12.7 | 18.0 | 24.7 | 45 | 1.16 |
| New 3 | 8 s | 14.9 | 19.8 | 69.1 | 109 | 1.26 |

By the medians, a pin's p99 rose by 6%, an add's by 11%, and a publish's median by 44 ms. The slowest pin rose from 24–46 to 70–92 ms. The aim is 10% and 60 ms with the store 20 ms away, which the benchmark cannot yet arrange.
