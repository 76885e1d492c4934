# How many shards a cluster is founded with

## The problem

Shards are never split, and the default was four. A cluster that grew kept four leaders, until its operator raised `shards` and restarted the nodes.
To grow twentyfold, three nodes need sixty.

## What sixty shards cost three nodes

All processes shared three cores of a busy machine. Each figure is one run.
The load is `tidemark-lab bench --layers 20000 --working-set 2000 --holds 2000 --holders 200 --rate 1500 --store-delay 20ms`, for 12 s.

| | 6 shards | 60, all in use |
|---|--:|--:|
| Founding | 2.3 s | 4.3 s |
| An idle node's cores, memory and descriptors | 0.06, 86 MiB, 77 | 0.13, 149 MiB, 654 |
| A busy node's memory | 295 MiB | 554 MiB |
| The nodes' CPU for a reference | 1,284 µs | 1,313 µs |
| The generator's, whose work is the same in both runs | 363 µs | 257 µs |
| A pin's p99 | 28 ms | 22 ms |

So an idle replica takes 1.2 MiB and 11 descriptors. The two runs seem to cost the same CPU, but the generator shows that the machine was faster in the second.
Against the generator, sixty shards cost 44% more. [An earlier pair of runs](idle-shards.md) gave 27%. Capacity was not compared.

The log's writes were computed and not counted. A shard writes its head for each call that waits, up to about 30 times a second.
At 375 publishes a second, six shards therefore write at most 180 heads, and sixty nearly 375. That is $2,900 a month against $6,000. At 35 publishes a second they cost about the same.

## Options

| Option | |
|---|---|
| Sixty, all in use | A small busy cluster pays the above. Its advantage is that old rows and hosts' homes spread over new nodes too. An explicit `shards = 60` still gives this. |
| Raise the setting's default | An existing cluster that never set it would get 56 more in the middle of its upgrade, for ever. |
| Found more shards whenever nodes join | Idle shards would cost nothing. But a node that joins by mistake would add shards for ever. Not built. |
| **Found twenty for each founder, and use two for each node** | Built. The others sleep, and their empty replicas move to new nodes quickly. |

The repository's marker records the number, so only new repositories get it. Old rows stay on the first shards, but after twentyfold growth they are a twentieth of all.
Listings, fences and `status` still ask every shard, and need all of them.

## Sandboxes

Sandboxes ignored this at first, and went to all sixty shards. They now go only to those in use, and the anchors of their names are the shards that are in use at the first creation.
The price comes after growth: a sandbox whose shard is no anchor needs a pointer on one, which is a second commit. With sixty anchors, every creation would have woken one of sixty shards, which is the cost that was to be saved.
A repository that has sandboxes already keeps its anchors, and goes on using all of those.
