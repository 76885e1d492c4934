# A feed of events

A trial service's database did not learn what retention had deleted, and its scheduler's key could not see a suspect host.
The feed had to cost nothing to a cluster that does not use it. The options that lost were rejected by reasoning, and not built.

| Where events come from | Outcome |
|---|---|
| A row for each event | The cheapest to read, but each publish pays, and a week of rows would be in every replica's memory. |
| Comparing listings | It misses a snapshot that comes and goes between two, and reads the whole namespace each time. |
| The bucket's log, read by any node | Each poll reads every shard's head, and each node fetches every segment. |
| **The bucket's log, read by each shard's leader** | Chosen. The leader has its head in memory, and all tenants share one fetch of each segment. |

The price is that a tenant's past is found by reading everybody's log. A poll also costs an empty commit on each shard, and has any unshipped expiry or suspicion shipped.

## What made it harder than reading a log

- **A log has refused commits.** A deposed leader's batch is an entry like any other. So a cursor has each shard's guard. To begin at the present, the leader takes
  the last commit of its own epoch from a head, and then makes another, whose success proves that the first took effect.
- **Not all of a head is safe.** It may have entries after the commit that its record names, and disks that lack only those may still replace it. The feed stops at the first commit whose watermark the record does not cover.
- **A batch has only each key's last write.** A snapshot that is published and deleted in one commit leaves just a tombstone. The cursor has the shard's counter, which shows that the ID is new.
  Each deletion has a row of its own. An undeletion is known by its write to the table of owed names. If a snapshot gets its last name back in the commit that deletes it again, that undeletion is told twice.
  Of an undeletion, a deletion and another undeletion in one commit, the first would be lost. But the last must state a count that nobody can have read yet.
- **The lineage does not show whether an added shard has had a hole,** since a founder that crashes may use up the first. The feed loads the lineage's first base, and checks that the shard was not ready then.
- **Segments name only earlier ones.** The leader remembers up to 4,096 names, so that a page need not walk back from the head.

A first version also told of a suspect's next heartbeat. That decision is early, so a crash could undo it, and the event was removed.

A cursor is refused if the log has another term at its index, or is shorter. If both the bucket and the disks are rolled back, and the log grows past a cursor in the same term, that goes unnoticed.

## Bounds

A call to one shard stops fetching at 64 segments, 16 MiB or 0.4 s, and then returns a page that may be empty. A tenant has one call at a time on each shard,
and waits afterwards, so that it averages at most 500 requests and 64 MiB a second there. A node fetches 32 segments at once, and caches 32 MiB of their events.

## Times

`BenchmarkColdRead` reads one shard's log with an empty cache, on three cores of a busy machine, with the bucket in memory. One snapshot in 100 is the reader's.

| Snapshots in the log | Its size | Requests | Time |
|--:|--:|--:|--:|
| 1,000 | 0.11 MB | 1 | 2.9 ms |
| 1,000,000 | 111 MB | 1,674 | 1.25 s |
