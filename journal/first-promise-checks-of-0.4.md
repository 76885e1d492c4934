# The first promise checks of 0.4

A model that wrote no product code made these checks while the designs were landing. Its verdicts are **model-labelled**.
Each run was short, on three cores of a busy machine, and on the commit of its moment. So they are no check of the final code.

## What guards the upgrade

A sample of a settled cluster would not show whether a new design opens rows that were left in the middle of a protocol. So the samples of format 12 keep requests in their wire format,
and repeat them after the upgrade: forwarded adds, adds on firm and tentative links, creations and opens of forks, and deletions that an undeletion or a refusal has overtaken.
A temporary line in the decoder showed a tentative link in each sample of Raft. That of PostgreSQL has none, since no answer is early there. No sample has a link that is still pending.

An agent's sample is unpacked elsewhere, so it counts as a copy and has no witness. `TestUnsavedWritesOutlastTheUpgrade` therefore also replaces a living agent of 0.3 in place.

## The runs

| Seed | Seconds | Held | Said nothing certain |
|--:|--:|---|---|
| 95 | 90 to 150 | `sandboxes`, `tickets`, `upgrade`, `boxupgrade`, `forks`, `racks`, `nine` | `strain` |
| 96 | 100 to 150 | `plain`, `overload`, `forkdisasters`, `capturedisasters` | `captures` |
| 97 | 130 | `peers`, `forks`, `losses` | `strain` |
| 98 | 120 | `boxupgrade`, `tracked`, `nine` | |

`strain` broke no rule, but had 9 and 8 deletions by a rule where a run needs 10. It has yet to run for its usual 300 s.
`captures` reported six refusals. They were the new load's own word for a host that was being rebooted, so the load was mended. `peers` runs the same load.
`doctor.py` caught every lie in the record of `plain`. One short torture with the loss of a majority had no violation.

Of 99 scripts of old losses, wrong answers and holes, 89 passed at once, and two show open bugs as before. Two passed once they could find their guest's source, and two once they followed the changelog's steps.
One needed a mixed cluster, and has gone. Three need Firecracker, and were not run here.

## What was found

**Five nodes of eleven confirm snapshots into a copy of the bucket.** The old script redirected three of seven, and passes. With 150 publishes at once on starved cores, these many were confirmed in each round:

| Version | Confirmed into the copy |
|---|---|
| 0.3 | 1, in its only round |
| With the chair | 14, 8, 2, 11, 30 |
| Once late peers count against a poll that has met a denial | 0, 0, 14, 0 |
| The same, with nine more nodes on those cores | 76, 1, 20 |

A poll still passes if no honest peer answers in time, which the open bug `redirected-bucket` now says. Nobody has shown that this is the only cause left.

Captures were also tried with a takeover, a reboot, a discard, a quota and a deleted snapshot. So were `--from` with a name that had been used since, and shared merges with two namespaces. No answer was wrong.

## The hard cases

`bench life` replaces the programs `overload` and `idle`. It has the first one's check that no hold is left, and the second one's figures.
`flood` stays. Its callers bypass the SDK, never back off, and run in a process of their own, so it would have shared no code with the cases.
Only `storm`, `retention` and `kill` have been run, the first two at a twentieth of their size or less. The tests run every load and event.
