# A start uses all cores

## The problem

An upgrade may stop all nodes for under a minute. With 100 million layers on each of twelve 8-core nodes, [a restart](where-the-time-goes.md#a-fifth-of-the-full-size) took 31 to 57 s, and on noisier machines over 100.
A shard of 2.8 GB took 20 to 53 s, on one core. A node has three shards, so five cores were idle.

## Options

| Option | |
|---|---|
| Take checkpoints more often, so that the log is shorter | It costs little CPU, but an upgrade replays the log that the last release has left. Not built. |
| Store an image of the pages | It makes their layout a format, and does nothing for an upgrade or for the log. Not built. |
| Load beside the old process | It needs the memory twice. Not built. |
| More shards | Each costs packets and writes to the bucket under load. |
| Read a checkpoint from several places at once | A recovery's checkpoint ends with a log, so its order matters. Not built. |
| **Gather 4 MiB of writes, and apply each table's on its own core** | Built: `tables.Loader`. |

A checkpoint is sorted, so each of its batches has only one table. Such rows become several trees, which are joined by their upper indexes. That leaves one page in 128 partly empty.
The searches of a log's scattered writes [wait for memory together](searching-together.md), 32 at a time. A replay takes no digests, since their views would make it go write by write.

## What failed

The buffers were first kept in a `sync.Pool`. Go's collector emptied that between segments, and growing them again took a quarter of the replay's CPU.

## What it gave

`BenchmarkRestart` with 5 million layers and the longest log ran in three processes on eight quiet cores, three times each in turn.

| Median, and range | Before | After |
|---|--:|--:|
| Loading, s | 1.75 (1.63–1.99) | 1.38 (1.32–1.42) |
| Replaying, s | 4.55 (4.30–4.96) | 1.93 (1.88–1.99) |

**Loading gained only a fifth,** and a process alone on eight cores was no quicker. So something serial bounds it, perhaps getting fresh memory. That was not traced.

On real machines, each column is one restart of all nodes, with 100 million layers on each and the files in the page cache as far as they fitted. The machines differ, and the second had more checkpoints behind it and so less log. So they are no pair.

| | Twelve nodes, 35121ff1 | Sixty nodes, e36cb8c3 |
|---|--:|--:|
| A node's shards | Three of 2.8 GB | Two of 4.2 GB |
| Loading one, typically | 6 s for each GB of checkpoint, by the shards with little log | 3.4 s for each GB |
| Replaying, at the most | 45 s | 7 s, of a log that was not measured |
| From the order to stop until a node was ready: the first, half, the last | 31, 36, 57 s | 20, 24, 48 s |

Of the sixty, one was cut off, and one was not ready because it waited for a rebuild. Fourteen took 10 to 21 s to end, apparently while they tried to write a last record with shard 0 already gone.
The logs show 38 of the 40 shards led 32 s after the order, and end too early for the other two.

**Not shown:** an upgrade from 0.3 at this size, and a start with the longest log.
