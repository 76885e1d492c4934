# Simulating the log in the bucket

## The problem

[The simulation](simulation.md) knew forced starts, takeovers and backups. Those could lose acknowledged decisions, so five families turned the
oracle off, and a second judge read the rows to see what was still promised. The families that lost unshipped commits made no claim: the fake
bucket simply refused the old history's writes. So no deposed group ever answered a call, which is the case that the protocol has most rules for.

## Options

| Option | Outcome |
|---|---|
| Run the Raft engine's gate in the simulation | Not tried. It starts goroutines and reads the real clock, so a seed would not replay. |
| A stand-in for the gate, with the product's claim of the head, loader and owner | Chosen. Any disks that reach the head may claim it, which is more than the engine allows. Consent and floors are left to the model `regroup` and the engine's tests. |
| Count commits as lost when their disks are replaced | Wrong once histories compete: the old one can claim again, and lose nothing. |
| Count them as lost when another history first writes the head | Chosen. The new one has answered nothing until then, and the old one can never return. |
| Ignore all that a deposed history says | It would have hidden the second bug below. |
| Judge its answers as of the moment of its deposition | Chosen, and only if it may have missed the bucket. Its confirmations of changes get no excuse. |

A salvage does lose decisions. Its checker reads the chosen rows before they are mended, and starts a new oracle with every reference whose chain is whole.

## What it found

1. **A roll call named every group as shard 0's.** `Key.ShardAt` read four bytes, and that key ends after two. A holder never heard of another shard's new group,
   acted on a grant of the deposed one, and lost that hold. It also rejected shard 0's own replies. The simulated holder had used the simulation's knowledge of
   which history was dead, in place of the groups in the replies. Once it used those, 1 of the first 40 schedules with a waking cluster lost a hold.
2. **A deposed group confirmed changes that needed no write there.** It had never heard of the snapshot or the hold, so deleting it succeeded at once. A deposed shard 0
   also cleared a snapshot that its successor had named, and the snapshot's shard deleted it. Random schedules met this once in 400, because after the deposed group's first write
   all such answers wait. A script that leaves it idle met it in 29 of 150. Such an answer now rests on its own commit, or on its subject's serial, which a live group has already shipped.
   2,000 schedules then showed three more of that kind: the release of a link, the refusal of a name, and "unknown ticket". Reading showed a fourth, in `FindVacantNames`.
3. **A history that did not serve called tickets invalid,** if it had been founded with another secret. A holder then drops its ticket.
4. **Disks from the founding began the shard again once its head was deleted.** The engines ask for the shard's mark only if the disks are empty.
   The owner now asks too, before it creates a head.

One leak is left. If a shard loses its choice of a forward, and the reply is lost too, the retry may be granted elsewhere. The first hold stays until its holder is fenced.

## Rare paths

A test fails if no schedule reaches one of its paths, and any change of the code shifts the schedules. Of 400 ordinary ones, none repeated a link's pin after its release,
one had a link's parent condemned first, and one pinned across shards. Most links and old logs go only after the faults have ended, so two faults now outlast the others.
A trap holds a link's pin until its parent is condemned.

## Time

Compressing heads took 18% of the time, since each has up to 64 KiB of entries. Segments of 6 KiB made that 9%. The rest of the profile is flat: 27% is allocation, mostly the product's.
Collecting garbage at 600% and not 2,000% took 2.3 s for 60 schedules in place of 2.6 s, on a busy machine. One test ran on a single core, for 21 s.

Building one binary for each planted bug takes 10 s on three cores, and most are then caught within 2 s. For this work a script put all of them into one binary,
each as a copy of its function behind a switch. `make mutants` could do the same.

## The models

`relink`, `restamp` and `refence` checked the rounds after a forced start. They are in [lab/alternatives/rounds](../lab/alternatives/rounds/), and run only with `-tags alternatives`.
`ownership` had takeovers, denials of links and lists of deletions until a0af3bdb. It now has a salvage, and no longer excuses a DELETE that was allowed before one.
`group` shows that skipping 1,024 groups is not enough by itself: two recoveries from the same head skip to the same number.

Two planted bugs can no longer do harm, and are gone. `serialsUnclaimed` is refused by the reservation of the block, and `holdersOfAFounder` needed a takeover by a copy from before the founding.
