# The size of a commit

## The problem

A group was limited to 2,048 decisions and 16,384 writes, which assumed rows of some 40 bytes. A snapshot with the largest labels has 41 KiB.
A test's commit of 9 MiB [kept losing the lead](tests-that-failed-by-chance.md) under the race detector, and 230 such publishes would have made one.

Reading every decision showed worse: single decisions that write such rows by the hundred. A background task would repeat its decision under each new leader.

| Decision | Could write | Now |
|---|--:|---|
| Retention moves a batch to the trash | 41 KiB for each snapshot | Takes several decisions |
| A release dates up to 256 snapshots of its head | 10 MiB | A large snapshot keeps that time in a small row of its own |
| A fence, or an accepted loss, ends a batch of such holds | that much for each | Stops early |
| A page of the migration, or of reserves | 5 MiB | Stops early |
| An accepted loss removes all names of some snapshots | unbounded | Takes several decisions |
| A sandbox's purge leaves 32 checkpoints to expire | 1.3 MiB | Stops early |

## The choice

A decision counts the bytes that it writes. A group is full at 512 KiB, which is near what 16,384 ordinary writes take, and a rule that goes through a list stops at 256 KiB.
A full group still takes one background decision. So a commit has about 1 MiB at most, which is also the size of one of Raft's messages.

Three decisions are bounded by their request instead. By arithmetic, a fence of 500 holders with the longest texts has under 1 MiB, a deletion with 1,000 of the longest names under 2 MiB, and the benchmarks' filler about 2 MiB.

**Refusing a decision that writes too much was not built.** It would turn a slow commit into a hold that can never be released.
Nor was a limit on the labels of one head, because that would refuse publishes which used to succeed.
