# Shipping the log

**The problem.** A cluster took no backups unless it was told to, so losing the catalog's disks lost every snapshot. With backups it lost all since the last one.
The bucket is the one thing that is already trusted with the bytes, so it should have every decision too. [The log in the bucket](../docs/internals/log.md) has the rules, and `lab/model/ship.go` checks them.

## Where the head is

| Option | For | Against |
|---|---|---|
| Numbered objects that can only be created | No conditional replacement | Trimming frees a number that a stale leader can then win, and every write leaves an object |
| A head beside the ownership record | Nothing that reads records changes | Two PUTs for each answer, and two objects that can disagree about the owner |
| **The head in the record's place** | One PUT stores and fences | Witnesses and commands read records, and some have no keys |

So the record is the head's second line, in the clear, under a checksum that needs no key. The first plan made it the first line. A head that was cut off at the end of that line
would then have been an earlier version's record, and a recovery would have said "no log" where it must say "damaged".

## What is shipped

The engine's own entries, with their guards, and not the arbiter's batches. An outbox in the rows would write everything twice. The price is that replay must check the guards,
and that PostgreSQL needs a table of commits.

## Finding the segments

A segment names its predecessor, so a loader would walk back one GET at a time. A log may grow as large as its base. For a million layers that is some thousands of segments, or a minute at 20 ms each.
Listings could serve as hints, but the loader would then have to keep all segments in memory, or read each twice, to check the hashes backwards.
Instead every second segment names two predecessors, every fourth four, and so on up to 256. `TestALongLogIsFoundInFewReads` finds 700 segments in at most 15 reads. They are then fetched 16 at a time.

## Lineages

The model knows an object by its range of positions. Positions repeat after a takeover or a restore, and a former leader would then trim its successor's objects as old ones.
So the log has a number that rises whenever it begins anew, and that comes first in every key. A hole uses the same path, which left one case where there had been three.

## The spacing of writes

Every write of the head is a PUT, so a busy shard lets callers share one. `go test ./internal/ownership -v -run Spaces` runs the real owner and arbiter in virtual time,
with a store that takes exactly 20 ms and commits that take none. So these figures show the rule, and not a machine. Each cell has the PUTs of a second, the median wait and the p99, for one shard.

| Waiting calls a second | No spacing | 50 ms | 250 ms |
|--:|---|---|---|
| 4 | 5.7; 20 and 38 ms | 5.7; 20 and 38 ms | 5.7; 20 and 38 ms |
| 40 | 33.3; 24 and 41 ms | 26.0; 31 and 69 ms | 5.9; 122 and 264 ms |
| 250 | 49.0; 30 and 50 ms | 20.1; 45 and 69 ms | 4.1; 145 and 267 ms |

At $5 for a million PUTs, one a second costs $13 a month. So 18 shards in the last row cost $4,700 with 50 ms, and $960 with 250 ms. In the first row, which is 3 million snapshots a day, the setting changes nothing.
The default is 50 ms, because users wait for their checkpoints, and a publish is to take at most 60 ms longer than it did. Only that column meets this. Both designs are one setting, `log.spacing`.

A shard on PostgreSQL, or with fewer than three voters, makes its pins wait too. It has no spacing, or no pin would meet its 50 ms.

## The loader's speed

`BenchmarkLoad` loads 18 shards side by side, with 20 million layers in 1.3 GB of bases and as many again in 71,424 segments, from memory with 20 ms for each GET. It throws the rows away.
One run took 10.1 s, on four cores of a shared machine. So a recovery's time is the engine's, and the loader was not tuned.

## What failed

- Two readers took the record straight from the object, and were missed when it became a head. One of them stopped every restored cluster. All now go through `store.RecordIn`.
- The buckets were first written in their order. A crash could then leave a record in the first bucket that was ahead of the head in the second, and the loaded shard took it for another history's.
  The simulation had been written to step around that case, where it should have failed on it. The log's bucket now comes first, and the simulation makes no exception.
- Seed 99 of `TestWaits` found a new shard that never joined while its leaders kept changing. Each leader announced the shard again, and shard 0's answers had become slow enough to use up the rest of its time. A shard now announces itself once.
- In a full bucket the log first kept its seven days, and took no base. Pins go on there, so it would have used up the ballast, after which nothing could have been deleted. No test lasted long enough to show that; it was found by working out the rate.
- A restore and a salvage kept the floor of L5. Layers that were published after the rows' time would have counted as orphans, and gone without `gc accept-loss`. The test of `salvage` on real processes passed all the same.
- The first plan for a recovery on PostgreSQL put an entry of the new group into its claim. A restart gives the old database a new group too, whose first entry would have had the same position.
  Its leader would have continued a log that lacked its own Begin, and replay would have skipped every later commit. So that claim adds no entry.

## Which root key encrypts the log

At first it was the newest. `TestEncryption/FsckFindsAKeyThatDoesNotOpen` rolls the keyring back, and the node then could not open its head, and led no shard at all. Before the log, that fault cost only the snapshots under the lost key.
So the log is now always under the first root key. The price is that `keys add-root` does not hide later names and labels from somebody who has the old key and can read the bucket. Layers' keys are still wrapped under the newest.
A keyring of the log's own would give both, and would be one more object that can be rolled back. It was not tried.

## What it cost at 8,000 references a second

1eaaa134 and 2c94cbf4 ran in turn on 32 shared cores: `tidemark-lab bench --layers 1000000 --rate 8000 --duration 30s`, with a local store and no tickets. Every answer was checked, and no run had a miss or a violation.
The second commit also has descent, the trash and answers that wait for the bucket, so this is not the cost of shipping alone. Times are in ms.

| Run | The cores waited for their host | Pin p99 | Add p99 | Publish p50 | Publish p99 | The nodes' CPU for a reference |
|---|--:|--:|--:|--:|--:|--:|
| Old 1 | 224 s | 71.2 | 87.6 | 66.6 | 246 | 1.37 |
| New 1 | 143 s | 20.9 | 28.3 | 78.3 | 140 | 1.49 |
| Old 2 | 34 s | 15.2 | 21.8 | 27.9 | 53 | 1.42 |
| New 2 | 61 s | 27.1 | 31.6 | 79.9 | 169 | 1.40 |
| Old 3 | 215 s | 72.7 | 90.6 | 67.1 | 289 | 1.35 |
| New 3 | 46 s | 16.6 | 23.4 | 70.1 | 112 | 1.48 |

Two of the old runs were spoilt by the host, and did not hold the rate. Between the calmest run of each, the p99 of pins and adds rose by 9% and 7%, and a publish's median by 42 ms. One pair is too few to call that within 10%.
