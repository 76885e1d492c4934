# The promise check with seed 66

These runs cover configurations that [seed 65](promise-check-with-seed-65.md) did not reach, and seven new ones. A model that wrote none of the product ran them, on three cores in all.
The commit is the product's.

## The runs

| Commit | Configuration | Seconds | Faults | Calls | Result |
|---|---|--:|--:|--:|---|
| 3b6c8c98 | `tickets` | 300 | 28 | 8,404 | **Broke 34** before its first disaster, on 0.7 cores |
| 3b6c8c98 | `failover` | 300 | 63 | 21,420 | **Broke 34 and 46,** on 0.7 cores. Its logs also show **a bug.** |
| 3b6c8c98 | `wakes` | 300 | 46 | 19,449 | Held |
| 3b6c8c98 | `squashes` | 300 | 47 | 14,500 | Held |
| 3b6c8c98 | `losses` | 300 | 42 | 30,504 | Held |
| 3b6c8c98 | `pgtenants` | 300 | 57 | 51,806 | Held |
| 3b6c8c98 | `tracked` | 45 | 17 | 313 | Held, with only 11 checkpoints. The nodes' faults now have lulls. |
| 3b6c8c98 | `parts` | 45 | 12 | 785 | Held |
| 3b6c8c98 | `racks` | 45 | 8 | 3,625 | No violation, but too short to count |
| 3b6c8c98 | `recount` | 45 | 10 | 7,369 | The same. Its one lost reference raised the alarm, and the layer stayed. |
| 5cfa31c9 | `sleep` | 150 | 30 | 10,597 | Held. Eight faults met five or six sleeping shards each. |
| 5cfa31c9 | `overload` | 120 | 17 | 26,565 | **Broke 38** |
| 5cfa31c9 | `plain` | 70 | 15 | 11,941 | Held. The checker caught all 151 lies of `doctor.py` about it. |
| 5cfa31c9 | `torture-11` | 120 | 38 | 570,422 | Held |
| 7289453a | `tracked` | 200 | 53 | 2,208 | Held, with 389 tracked checkpoints |
| 7289453a | `racks` | 200 | 52 | 26,190 | Held. It spared only 14 racks, so twice as many now live at once. |
| 7289453a | `recount` | 200 | 34 | 27,045 | Held, with two lost references |
| 7289453a | `naps` | 200 | 35 | 13,903 | Held |
| 7289453a | `parts` | 200 | 54 | 5,285 | Held |
| 03604bd4 | `audit-tenants` | 40 | 61 | 2,613 | Held |
| 37eeb868 | `torture-8` | 60 | 21 | 96,348 | Held |

No run lost data, or gave a wrong answer. With the planted bug `trackerOutlivesAFailure`, `tracked` found wrong pages within ten seconds.

## What was found

**After a failover of PostgreSQL, nodes kept ending each other's epochs,** about 190 times in 56 s, until the old primary was killed. Two nodes' probes had reconnected to the new primary without counting that as a move, so their leases stayed on the old one.
It is fixed in ceee81a2. No rule saw it, because the check waits three minutes for one good status, and got one by chance.

**A flood's backlog outlasted it by 72 s,** where the check allows 60. A node was killed during a flood of 15 s, and 30,287 pins timed out. While the SDK repeated and released those, the nodes turned away a sixth of other hosts' pins.
With a frozen node, 2,564 timed out, and the backlog took 5 s.

**`tickets` was starved.** Its load must publish 60 snapshots in turn within three minutes. Each took three seconds, and one host had got to 56.

**`failover` wedged the check's own gateway,** by all signs. For 70 s no caller of the check finished a transfer, while the nodes' DELETEs took 50 ms. In a run beside it, 309 connections were waiting to be accepted, and each node had over a hundred.
A caller gives up after 5 s and joins that queue again.

## Changes to the check

| Change | Why |
|---|---|
| The gateway accepts connections in 64 threads, where it had one. | The wedge above was a fault that nobody had ordered, recorded or ended. |
| A try that was turned away no longer excuses a snapshot or a hold that is gone. | That is promise 125, and only stricter. |

The limits after a flood are the check's own, since no document states one: 30 s for a pin on each shard, and 60 s for the backlog and for a deletion.

## What this check still does not judge

| Gap | Promises |
|---|---|
| No rule | 121, 123, 127, 129 and 132 to 134, and [the earlier gaps](promise-check-with-seed-64.md#promises-that-this-check-does-not-judge) but for 72 |
| Overload (38, 125) | The floods have only pins and releases, with no TLS. Nothing bounds a node's memory. |
| Tracked writes (72, 126) | The VM has no disk, and QEMU's way is not run. The number of copied pages is recorded, and not judged. |
| The recount (122) | Only a child's reference is lost, and never a snapshot's or a hold's. |
| Sleep (131) | No sleeping shard meets a disaster, an upgrade or a wrong clock. A failover is allowed a minute. |
| Defaults | Every run sets `shards`, and the promise check sets `GOMAXPROCS`. So no run has 60 shards, and only torture and the audit meet nodes that change their threads. |
| Service that comes and goes | `recovers` takes one good status as a recovery. |
