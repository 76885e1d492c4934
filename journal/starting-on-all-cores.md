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
