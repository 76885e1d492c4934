# A log of fences

## The problem

A fence is answered once every shard refuses its holder (I9). Each fence made its own call to each shard, and a retry began again.
At 1eaaa134, on six cores, 2,000 fences on 72 shards took 11.5 s, 9,460 attempts and 146,000 calls between nodes. With 180 shards, none finished in 100 s.
The command took one holder, and first listed its holds on every shard.

## The options

| Option | Calls for 2,000 fences on 180 shards | |
|---|--:|---|
| Call the shards side by side | 358,000 | This came first. It shortens one fence, and saves no work. |
| A background task sends all undelivered fences, and callers poll | About 540 | A trial took 17 s. While one shard is down, it sends the whole backlog to all others in every pass. |
| Each shard polls the log, and stores its position | 179, and the polls | Not built. Idle shards would have to poll often, or fences would be slow. A stored position must also be mended whenever shard 0 goes back in time. |
| Each shard asks shard 0 about a holder before granting | None | Not built. Pins would need shard 0, or a lease, and safety uses no clock. |
| **Shard 0 numbers its fences, and its leader remembers each shard's position** | 179 | Chosen. |

Positions live only in memory, as a Raft leader's do. A new leader sends the whole log again, which is harmless and short, because the log is trimmed once every shard has it.
So a failover and a recovery need no step of their own, and a salvage, which gives every shard every fence, only empties the log.

Whichever caller waits runs the next round, and the others wait for it. A lone fence thus waits for no timer, and separate calls share rounds.
A node of 1eaaa134 ignores all but the first fence of a call. The reply says how many were applied, so the same loop serves it.

## What each step gains

| Step | By itself |
|---|---|
| One call has all that a shard lacks | 358,000 calls and decisions become 179 (`TestTwoThousandFencesTakeOneCallToEachOf180Shards`). |
| Callers share rounds | 100 separate fences take two rounds (`TestSeparateFencesShareARoundAndOutliveItsCaller`). |
| A shard queues a holder for draining only if it has holds there | One row is written for it in place of three. |
| Old questions about heartbeats are forgotten once a period | Each question walked over all the others, which for 2,000 holders was 4 million steps a try. |
| The command counts no holds for a rack | It saves 360,000 listings. |

Every shard still keeps a key of five bytes for each fenced holder, for ever. A bitmap would be smaller, but a year of monthly reboots of 20,000 hosts is only about 2 MB a shard.

## Times

`BenchmarkFencingAFleet` in `test` ran three nodes, their store and the client on three cores of a busy machine. Each time is the mean of two or three fleets of 2,000 hosts. The aim is 5 s with 180 shards.

| Shards | One host | 2,000 in one call | 2,000 calls |
|--:|--:|--:|--:|
| 72 | | 0.31 s | 1.0 s |
| 180, first run | | The cluster did not start in two minutes. | |
| 180, second run | | 10.9 s | Not done when the run's 100 s were over |
| 180, third run | 0.81 s | 1.6 s | Not run |

With 180 shards all three cores were busy, and even one fence took 0.8 s. The second run began right after the founding, and the third a little later.
That may explain the difference, but it was not shown. The aim needs a run on more cores.

## A rack with a live host

`FenceHosts` could fence the silent holders and report the rest. It fences none instead. A heartbeat shows that the list is wrong,
and the same host's `HOST/cli` holder sends none, so it would have been fenced while its VMs ran.

The fence agent still handles four hosts a minute by default. That limit guards against powering off a fleet by mistake.

## On a quiet machine

With 32 cores, `BenchmarkFencingAFleet` ran three times at f571a9c2. One call for all hosts took 0.16 to 0.20 s, and a call for each took 0.50 to 0.61 s. The target is 5 s.
