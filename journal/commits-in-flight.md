# What a hold waits for, and several commits in flight

## The problem

On twelve machines an echo took 3.7 ms and an add 18.8, of which 12.5 were inside the nodes. The limit is two trips and a sync, or about 8 ms.
The code has these waits on that path. Their lengths are by arithmetic, and only the second and third were then measured.

| Wait | On average |
|---|---|
| The poller's next look, on each node that the call crosses | 0.5 ms, or 2 under the longest beat |
| The commit before the call's own. A shard had one in flight. | Half a commit, and more with jitter, since most calls arrive during the slow ones |
| The next beat | 2 ms at that rate of packets. But the beat doubled whenever commits were slower than the quickest recent one, which jitter makes them. So it was 4. |
| For a borrowed pin or a fork, a question to the snapshot's shard | Up to 8 ms, a trip and a commit. [Leases](hot-snapshots.md#the-leases) have removed it for popular snapshots. |
| For a fork with a new link, two more commits and a trip | [Links now linger for longer](idle-links.md#with-many-shards). |

[An earlier trial](log-sync.md#what-was-tried) had gained nothing from a second commit in flight.

## The trial

This machine cannot delay packets. So `lab/alternatives/slow-commits.patch` holds back each commit's result until a random time after its cut: 4 ms at the median, and 20 at the p99.
That imitates the trip to a follower, and not the caller's. Each row ran twice, in turn, on a 32-core machine that ran nothing else.

```sh
X_FLIGHT=4 X_BEAT=2 X_RTT=4 tidemark-lab bench --production --large-bucket=false --nodes 6 --shards 6 --layers 100000 \
    --working-set 12000 --holders 800 --holds 2000 --workers 10 --rate 8000 --warmup 6s --duration 8s
```

| | An add's p50, ms | Its p99 | A checkpoint's p50 | The nodes' µs for a reference | The cores' wait for their host, s |
|---|--:|--:|--:|--:|--:|
| One in flight | 14.0; 12.7 | 39; 37 | 89; 85 | 1,200; 1,038 | 24; 7 |
| Four | 12.7; 14.5 | 35; 67 | 84; 90 | 1,021; 1,100 | 12; 57 |
| **Four, and slow commits do not lengthen the beat** | 10.6; 10.5 | 30; 34 | 79; 78 | 1,154; 1,065 | 11; 19 |
| With no delay: one in flight | 7.2; 7.5 | 19; 36 | 67; 69 | 1,115; 1,128 | 10; 41 |
| With no delay: both changes | 7.5; 7.3 | 20; 26 | 68; 68 | 1,144; 1,099 | 15; 25 |

**My guess that the commit in flight was the main wait was wrong.** More in flight gain nothing by themselves, because the beat is then as long as a commit. That may be why the earlier trial failed too.
With the shorter beat they save 2 to 3 ms of each commit's wait, and the CPU is within the noise. The shorter beat was not tried alone.

## The choice

Both apply only while the node has cores to spare: it uses under half of them, and at most a fifth of its goroutines wait a millisecond for a thread.
Otherwise it does as before, because an overloaded node would make up to four times the commits just when it can least afford them. The trial did not have that condition.

The spare follower's timer began again with each new entry. With several in flight, that would have hidden a stall of the quicker follower for three beats. It now counts from an entry that is not yet committed.

## Not built

- **Reads without a commit.** A leader could confirm its lead with a heartbeat. That saves the sync, but not the trip, which is most of a commit on those machines. And a busy shard's reads share its commits, so they cost nothing more.
- **A beat of 2 ms at any rate.** It would save another millisecond, for [about a tenth more CPU](fewer-packets.md#a-beat-that-follows-the-packets).
