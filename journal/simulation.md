# The simulation

## The problem

The models check the rules, and torture checks real processes. Neither reaches a race of the real
code that needs four unlikely delays in a row, and torture cannot replay what it finds. The core is
also about to be changed for speed, which needs a check that answers in seconds.

## How it is built, and why

- **Coroutines, not goroutines.** Each request and chore is an `iter.Pull` coroutine that yields in the
  fakes, under one queue of events. `testing/synctest` would have let `arbiter.Loop` and `store.Layers`
  run too, but it leaves the order of goroutines to the runtime, so a seed would not replay. We did not
  try it. The price is that those two are replaced by stand-ins.
- **The oracle takes a reply when the shard sends it**, even if it is then lost, and **a DELETE when it
  is sent**, even if it never lands. So a bug shows when it becomes possible, not when it gets lucky.
- **Being condemned is for ever**, so every sign of it (a DELETE, a refusal, a state in a reply) goes
  into one check: no reference in force, then or later. The oracle reads rows only once, at the end, to
  see that none is left.
- **Chores' rests are stretched** to seconds. At their real 50 ms, nearly every step would be an empty
  poll. So the simulation shows that garbage goes, and says nothing about how soon.
- **The sweepers read under a real mutex.** While one chore waits inside a read, the other chores of
  its node wait too. Requests, commits and decisions that are already queued go on.
- **The race detector** made 2,000 schedules cost 290 s of CPU instead of 25, to watch one thread. So
  `make test` runs 5,000 without it and 200 with it.

A schedule has about 4,000 steps and takes about 11 ms.

## What it took to reach the rare paths

The first version passed 2,000 seeds on its first run, which proved little. Counting the schedules that
reach each rare path showed that links were hardly raced:

| In 2,000 schedules | At first | With a quarter of the seeds favouring links |
|---|--:|--:|
| A link's pin is repeated after its release | 7 | 29 |
| A link's token expires | 10 | 61 |
| A link's parent is condemned first | 0 | 4 |

The test now fails if any path is never reached.

The [mutants](../docs/mutants.md) of the core, link and join models were all caught at once. Five of our
own survived, and each showed a promise that the oracle did not know:

- `pauseIgnored`: nothing checked that a pause stops anything.
- `noCatchUp`, `unaged`: nothing checked that the horizon makes up for downtime.
- `partOfAWindow`, `newestToken`: the oracle excused early expiry in any seed where nodes and clients
  could both be ahead. It now excuses only what the horizon's assumption does. Even so both were first
  caught at seed 1900, until some seeds favoured wild clocks.

## Bugs

| Seed | Where | What |
|---|---|---|
| none; found by reading | `arbiter.Loop` | A background decision that failed (a bad read, an expired context) used up one of the collector's four turns in a group, but made no group, so no cut gave it back. After four, the collector of an idle shard waited for the next grant. `TestFailedDecisionsDoNotUseUpTheCollectorsShare` failed before the fix. |
| 98468 | the oracle | It took a layer with no intact object for an open one, whose upload must not be aborted. That is wrong for the one sealed layer that the simulation itself robs, to see the alarm. Only that layer is now exempt, and the long run started again from seed 1. |
| 19733 | `catalog.Audit` | New with the copies of ancestors. Their check read through a view of its own and dropped that view's error, so one failed read during `fsck` looked like wrong copies, raised the alarm and paused deletion. A failed read now fails the decision. The 2,000 seeds of a plain `go test` had passed. |

We expected many bugs in the first catalog, shard and collector, which had never run. A million schedules
found none: 4.45 billion steps at commit 54353c2, in 19 min 53 s on 12 cores of a busy machine. The rarest
path was reached in 4,161 of them. That was before rows kept copies of their ancestors, and seed 19733
shows that a change to the core deserves more than the short run. After its fix, 100,000 schedules passed
(commit aa0a72f).

Two weak spots were found by reading, and are not fixed:

- Shard 0 takes its first horizon from its wall clock, and the other shards copy it. If that clock is
  more than a window ahead when a repository is founded, every right token is expired until the true time
  catches up. The simulation founds with a right clock.
- A forged holder ID with the number 0 is refused, but skips the check for tokens from the future. Its
  refusal's record stays until the horizon passes that token.

## A mutant that rested on luck

Few schedules catch `alarmWithoutRecheck`. When 51a2730 changed how children are
forwarded, the first such seed moved from 843 to 2594, and the mutant survived the 2,000 seeds of `make mutants`.
The 5,000 of `make test` still catch it. It now has a test of its own, which stages the race.

## What it leaves out

`arbiter.Loop`, `store.Layers`, routing, the real engine and the SDK; filler, dry runs, presigning and
`ListHolds`; the engine's `Trouble`; disks that lose commits. Two thousand schedules run 86% of the
statements of `catalog`, `arbiter`, `shard` and `collector`.
