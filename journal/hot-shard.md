# One hot shard

## The problem

A pin commits where its layer is, so one arbiter gets every pin of the top template. At 80,000 a second on twelve
machines (503ccc3), all the misses that were logged named one shard. To see why, I ran a single shard on three 8-core machines, with 8 million
layers and 95% pins. It served 15,000 a second. The arbiter's goroutine was 90% busy, 70% of that in Pebble's point
reads, and the leader's other goroutines spent as much again reading chains.

## Options

| Option | |
|---|---|
| Pin a template through the links that other shards have to it | Those shards cannot know that the snapshot was deleted, so a pin could succeed after a delete was acknowledged. It needs a second protocol. Not built. |
| A filter of the tokens seen, to skip their lookup | Safety would rest on it, for 4 µs. The write-back buffer gave the same for nothing. |
| Read every row before the turn, as pins did for their snapshot | Moves the cost and does not remove it. |
| **Remember what was read** | Below. |

- **A cache of layers, snapshots and links**, for one epoch, above any engine. A hot template's chain costs no read at all.
  It must never be behind the engine: a sweeper that saw a queue entry and then an older row would pass it by. So a slot
  is out of use while its commit is in flight.
- **A release need not read its snapshot** if no snapshot in that slot of a small table has been deleted since the hold was granted.
  If that were ever wrong, the full mark would find the layer.
- **A popular parent is remembered**, which saves a scan for each of its children.

## What it gave

One shard, offered 16,000 a second for 20 s, each run soon after a restart. Pin p50 and p99 in ms:

| | Runs |
|---|---|
| 6fad8e2 | 586 / 1,180; 45 / 123 |
| With the above | 17 / 46; 18 / 49; 14 / 54; 53 / 92 |
| And the first [write-back buffer](write-back.md) | 2,114 / 3,752; 17 / 61; 18 / 60; 10 / 69 |

The arbiter went from 90% busy to 58%. **One run collapsed.** The cache was then one table for all rows, and under a long
queue the chains of cold pins evicted each snapshot between its early read and its turn, which made the queue longer. Each table now
has its own slots. I did not run this rig again after that, or after the buffer lost its pointers.

## One shard must not take the node

A node takes 16,384 calls at once. A shard that was hot or had no leader could have all of them, and the node then refused
calls for healthy shards. A shard now gets a third at most.
