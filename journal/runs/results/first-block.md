# Time to the first block

```sh
go test ./volume/cache -run '^$' -bench FirstBlock -benchtime 25x
```

The time runs from before `Pin` until the first 4 KiB of a disk are verified, with an empty cache and no open connection to the store. The disk is 1 GiB of random bytes, and each further layer changes 1,024 blocks at random. The first block is in the root, so all 60 layers have to be ruled out.

These figures were taken with version 1 of the layer format, and the reader that came before the cache. Three runs of 25 tries each. Times are in milliseconds: the median of each run, and the worst of all 75.

| Added to each store request | Depth | Medians | Worst |
|---|---|--:|--:|
| nothing | 1 | 10.0, 6.2, 9.5 | 22 |
| nothing | 60 | 17.8, 13.1, 20.9 | 44 |
| 20 ms | 1 | 52, 52, 53 | 66 |
| 20 ms | 60 | 62, 69, 62 | 85 |

At either depth there are four round trips in a row: the pin, its URLs, all the indexes at once, and the chunk. For comparison, the same command also fetches one index at a time:

| Added to each store request | Depth | Medians | Worst |
|---|---|--:|--:|
| nothing | 60, in turn | 81, 87, 98 | 148 |
| 20 ms | 60, in turn | 1,409, 1,408, 1,416 | 1,486 |

## The conditions

Commit `42228a5`, on 2027-01-04. Three nodes, the local store and a proxy before it ran on one 32-core AMD EPYC machine, over loopback, with real fsync. **The machine was busy with other work:** its one-minute load average was 50, 36 and 35 as the runs began, and 59 at the end.

At `1f6303b`, on 32 Xeon cores and tmpfs at a load average of 17, the medians were 4.0 to 4.6 at depth 1 and 13 to 15 at depth 60; with 20 ms added, 46 to 47 and 53 to 55.

## What this leaves out

- **Real S3.** The proxy delays requests, not new connections, and there is no TLS. A cold host opens up to 60 connections, side by side, and waits for the slowest of 60 requests. With a fixed delay the slowest is the typical one; on S3 it is not.
- **A cold store.** The objects had just been written, so they were probably in the page cache.
- **Large indexes.** They are fetched whole, so a far larger or more scattered disk opens more slowly.
- **`tidemark attach`.** It also starts a process, registers, and syncs its journal of holds.
