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
