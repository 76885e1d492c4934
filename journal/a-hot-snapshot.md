# A hot snapshot

## The problem

A fleet starts thousands of VMs from one snapshot at once, often by its name. All those pins go to one shard. At 1eaaa134, 2,000 clients got 880 pins a second, and the aim is 40,000.
Most of that gap was [an overload that sustained itself](../docs/internals/admission.md#overload). This entry is about what is left: whether one shard can keep up, and how hosts can ask less of it.

## Can one shard keep up?

At 40,000 pins a second, each serial stage has 25 µs for a pin and its release. These are single runs on three cores of a busy machine.

`BenchmarkHotSnapshot` decides and applies a name's read, a pin and a release, all in one goroutine. A node spreads that over at least two.

| Holds on the layer | Time |
|--:|--:|
| 2,000 | 9.0 µs |
| 40,000 | 10.6 µs |
| 400,000 | 14.1 µs |

So nothing walks the holds of a layer: 200 times as many cost 1.6 times the time.

`bench --hot-share 1 --pin-share 1 --hot-by-name`, with two clients, saturated the three cores at 9,100 pins a second. The three nodes together spent 178 µs on each.
Of that, arbiters took 20 µs, and applying 6 µs on each replica. The rest runs on any core.

With 2,000 clients on the same cores, the generator fell seconds behind, and 860 of 10,000 pins a second were served. A third of the nodes' time went to system calls.
That run cannot tell the nodes' overload from the generator's, and 40,000 a second was not shown here.

Letting other shards grant on the snapshot was not built. The serial stages fit, if narrowly. A grant elsewhere would have to know that the snapshot is not deleted,
so a deletion would first have to withdraw that right from each shard, as [a name's move](names-without-shard-0.md) does with its copies. A retried token would also have to find the same shard again (I8).

## Sharing a hold on a host

An open must fail if the snapshot is deleted or the host is fenced, and must follow a name that has moved.

| Option | Calls for 20 opens by ID, and their closes | |
|---|--:|---|
| A hold for each volume | 40 | As it was. |
| Reuse any hold that the host has on the snapshot | 2 | Not built. It opens deleted snapshots, and stale names. |
| Reuse it after `GetSnapshot` and `GetHold` | 40 | Not built. The checks are as many calls as they save, and `GetSnapshot` is not batched. |
| **Opens join the next pin, which begins when the last has ended** | 4 if they come together | Chosen. |

A pin that begins after an open has arrived is as good as that open's own, so there is nothing to check, and the marks are current too.
A lone open waits for nothing. Others wait for at most 250 ms, so that a pin which hangs cannot keep them from a name's new snapshot.
The slower the shard is, the more opens share. Opens that come far apart get a hold each, as before.

Grants and forks are left out, because their holds carry each volume's own terms. So are sandboxes, whose pin is also the open that makes a writer.
`TestVolumes/ABurstOfOpensSharesOneHold` counts one hold for 20 volumes, through a restart of the agent.
