# Overload

*The door and the budget of this entry have since been [replaced](one-door.md).*

## The problem

An overload outlasted its cause. A node admitted 16,384 calls whatever its speed, and Raft waited behind them in Go's run queue, so shards lost their leaders.
Each call retried by itself, clients probed the slow nodes, and each pin whose caller gave up was run later only to be released.

## What was built

- **A door** on each node, which a call passes before its request is read. It closes only while goroutines wait over 5 ms for a core. It then admits a call by how many young calls
  are in progress for each core: 64 for a retry, 256 for a new pin, add, read or deletion, and 512 for a release, seal or publish. For the first 300 ms of a crowd all get 512.
- **A budget** in the Go SDK for the retries of calls that one node has turned away. Admitted calls pay for them. Each refusal also holds back the next six new calls.
  The Python and TypeScript SDKs have a simpler budget, and hold nothing back.
- **No repeat** of an abandoned pin whose every try was turned away. The cause `turned_away` says that a try had no effect.
- **A saturated leader stays.** A node that uses nine tenths of its cores does not count as slow for a minute, and is given no shard for balance.

## The steps, and what each gained

`lab/overload` ran once for each row, with 2,000 clients on five cores and three nodes on three, on a busy machine. The nodes served about 7,500 pins a second at most.

| Step | Granted a second at 14,000 offered | At 28,000 | Refusals a second at 14,000 |
|---|--:|--:|--:|
| The door (32, 96, 384), and a gap between retries that starts at 1 ms | 3,300 | 3,700 | 34,000 |
| Retries are paid for by admitted calls, and a node that refuses is not probed | 5,400 | 3,300 | 13,000 |
| Each refusal holds back six calls | 6,600 | 6,200 | 5,300 |
| A burst gets more room | 6,500 | 6,800 | not counted |

The third row also has holds of random length, where the first two held each pin for exactly a second. The last step ended the 87 failures that four seconds at 7,000 had had.

The wrong guess was that a refusal costs a tenth of a pin, so that refusing would be enough. It costs about 70 µs against 400 for a pin with its release, mostly in system calls.
At four times the capacity, one refusal for each surplus call takes over a third of the node. Most surplus calls must never be sent.

With one core for each node, limits of 48 and 96 and a delay of 2 ms failed 148 pins at two thirds of the capacity. An ordinary load already filled the retries' room, so they starved.
Limits of 128 and 256 let the retries crowd out new calls after the overload. Those runs were too noisy to say more.

At first all calls shared one count. `TestPublishesThatWaitForTheStoreLeaveRoomForPins` then failed, because publishes that waited for a frozen store had a pin turned away.
Calls that need the store are now counted apart. The runs below had none.

## The result

1eaaa134 and this ran in turn on a quiet 32-core machine, whose cores waited at most 0.4 s for their host. The command was
`overload -node-cores 0-2 -steps 6000x3,8000x3,10000x3,20000x8,40000x8,5000x8`. Both served 10,000 a second in full.

| Run | Granted a second at 20,000 | At 40,000 | At 5,000 afterwards | Failures end after | p99 stays under 50 ms after |
|---|--:|--:|--:|--:|--:|
| Old 1 | 1,004 | 0 | 373 | not in 8 s | not in 8 s |
| New 1 | 12,562 | 12,739 | all, and the backlog | 2 s | 7 s |
| Old 2 | 13,301, falling | 1,480 | 138 | not in 8 s | not in 8 s |
| New 2 | 13,069 | 12,532 | the same | 2 s | 5 s |
| Old 3 | no result within 62 s | | | | |
| New 3 | 13,082 | 13,695 | the same | 3 s | 6 s |

Every pin's layer was checked, and the new runs left no hold. **The aim of 3 s until the p99 is under 50 ms is missed.** The median is under 50 ms after 1 s.
But the backlog keeps the nodes full until its deadline of 5 s, and the p99 is 36 to 153 ms meanwhile. Both versions also have single seconds over 50 ms with no overload.

## What was not built

- **A call that cancels tokens in batches.** A pin that timed out at a node is still repeated and released, one at a time for each shard. Those are about 1% of an overload's pins. With a failed node they are far more, so it was [built later](cancelling-pins.md).
- **Serving the newest retry first.** It would waste fewer pins at their deadline, but a call with no deadline could wait for ever.
- **A budget for other failures.** A failover needs every waiting call to be repeated at once, and a node holds a call for 3 s while its shard has no leader.

## Limits

The rule for saturated leaders has only unit tests, and the runs above share their cores, so it did not act in them. Only pins were measured, without TLS.
A proxy that repeats a request by itself could get it granted and then turned away. That hold would stay until its host is fenced.

## With 2,000 connections

The runs above had few clients. These offered 36,000 references a second, from their first second on, to nodes on four cores, which hold about 10,000. They ran in turn, and each was measured for 10 s.

| | Served each second | The machine waited for its host, s |
|---|--:|--:|
| Batched calls, db12a691 | 262; 1,385; 480 | 95; 8; 11 |
| 51888774, whose door narrows with the wait for a core, and which opens fewer connections | **384**; 7,676; 11,168 | 40; 32; 8 |

So the target of 80% was met once, and one run still collapsed.
In one run of db12a691 the benchmark's store ended.

## Why it collapsed

`bench surge` runs the standard workload at one rate, at a higher one for 10 s, and at the first again. These runs had three nodes on one core, 500 clients on two more, and 700, 8,000 and 700 references a second.
The machine was busy with other work, so that core served between 2,000 and 3,800 a second from one minute to the next. **Only the shapes below can be trusted, and not differences of a tenth.**

```sh
tidemark-lab bench surge --fleet --large-bucket=false --layers 4000 --working-set 2000 --holders 500 --holds 500 --workers 1 \
  --node-cores 0 --rate 700 --count 8000 --warmup 2s --token-window 3m
```

| Each row adds to the last | Served a second, by run | Its worst second | Grants stop taking seconds, after the surge |
|---|--:|--:|--:|
| Before | 1,712; 2,322 | 613; 497 | not in 7 s; not in 10 s |
| 1. Few publishes read tails at once | 1,498; 2,127 | 838; 1,001 | not in 10 s, twice |
| 2. The benchmark's client behaves like the SDK | 3,227; 2,868; 2,300 | 2,101; 1,145; 1,780 | 7 s; 5 s; 6 s |
| 3. Four retries for each core | 2,076; 2,053 | 1,405; 1,287 | 2 s; 2 s |
| Before, but with `--sdk` | 2,143 | 1,382 | 2 s |

1. **A slow shard made publishes dearer.** A publish asks the shards of its ancestors about losses. After 250 ms it gathered all over again, and after another 250 it sent two requests to the store for each of those ancestors.
   In the first run, one node had 1,200 of those under way, on over 1,000 connections, while the rate fell. The door counts no call that is older than 0.4 s, so it let more in.
   Now the shard is asked again, patiently, and whichever answers first counts. A node reads the tails of only 16 layers for each core at once, or of 60.
   That ended the pile of requests, but by itself it served no more. Its cost is a lower rate of such publishes while a shard is really down: by arithmetic, 3,200 ancestors a second on eight cores with a store 20 ms away.
2. **The benchmark made an overload of its own.** Its lean client sent every first try, before the SDK could hold the call back. It also repeated and released every pin that had timed out, even if all its tries had been turned away.
   This was the larger cause, and fixing it is **no gain of the product.** It shows that a fleet whose clients hold nothing back is still served badly at four times the capacity.
3. **The backlog kept the nodes full.** Retries could take 64 places for each core, which is enough to use all of it. With four, the p99 was back after 2 s to the 40 to 150 ms that this core gave with no surge.
   A limit of 16 for all calls together did nearly as well in one run, but an ordinary load fills that, and would starve the retries.
   The cost shows in a herd: 20,000 pins within a second had a p99 of 3.7 and 3.0 s, against 3.2 and 2.8. With eight it was 3.8 and 8.7, which says how noisy that is. The lower rate in row 3 may be a cost too.

The promise check found a fourth cause. A node was killed in a flood, so 30,000 abandoned pins might have acted, and were repeated as new calls. Other hosts' pins were turned away for another minute. Those repeats now rank as retries.
With the same seed, one run then served other hosts 0.7 s after the flood, and its backlog ended in 29 s instead of 72.
