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

After the fix for late witnesses, six rounds each confirmed 0 of 150. That shows little, since some rounds were 0 before it too.

A poll still passes if no honest peer answers in time, which the open bug `redirected-bucket` now says. Nobody has shown that this is the only cause left.

Captures were also tried with a takeover, a reboot, a discard, a quota and a deleted snapshot. So were `--from` with a name that had been used since, and shared merges with two namespaces. No answer was wrong.

## The hard cases

`bench life` replaces the programs `overload` and `idle`. It has the first one's check that no hold is left, and the second one's figures.
`flood` stays. Its callers bypass the SDK, never back off, and run in a process of their own, so it would have shared no code with the cases.
Only `storm`, `retention` and `kill` have been run, the first two at a twentieth of their size or less. The tests run every load and event.

## Nineteen runs at once

Seed 99 ran for 300 s in nineteen configurations, at 6354ebbc. The tests under the race detector ran beside it by mistake, and the load average reached 630 on 32 cores. This entry first blamed that overlap, but the next run reached 525 alone. Seventeen held, and nothing was lost. Two broke a promise.

**`capturedisasters`: a fork's place stayed taken.** An agent was killed 5 s into an `OpenVolume` with a source, 2 s after the shard had created the sandbox and given it the place. The caller repeated the request, and got `sandbox_taken` for the generation of its own first try.
Five minutes later the sandbox still had that writer, and no volume. So the journal's recovery never closed it. A second open that the same kill had cut short succeeded.

The cause was [found later](bugs/an-open-that-died-left-its-sandbox-taken.md). A test that kills the agent's server at eight moments of such an open passes. What was read so far:

- Recovery frees no place if its repeat gets a final refusal, or if the entry was granted and is unwanted. An open that fails after its pin marks the entry so, just before it records the close.
- The preview decides the token too. If the real try gets a final error that no record keeps, the entry ends although the preview has taken the place.
- A new fork waits for its host's earlier places by name, but a close that is under way is counted by ID. That can give `sandbox_taken` too, though the place would then be freed.

**`overload`: service took 44 s to return after a flood, where 30 are promised.** The test confines the nodes to one core, which the rest of the machine was using too. They answered `overloaded` throughout. After the run's two other floods it took 2 s.

Five cases of the race tests timed out in the same minutes. Four of them waited for every shard to get a new root, and their nodes logged that they stood still.

The flood and those five tests passed later, with nothing done about them. Starved cores are the likely cause, but nobody has shown that.

## Twenty-one runs at once

Seed 99 then ran alone on be214747, for 300 s in 21 configurations. Twenty held, and none broke a promise. `nine` gave no verdict, with 6 deletions by a rule where a run needs 10. Of its 18,174 calls, 8,135 got `unavailable`.
That record was not kept. On three cores of its own the same seed held, with 114 such deletions, and 8,448 of 47,857 calls unanswered. Most of those came during faults.

But nine nodes also failed with no fault at all. These are single runs of 40 s with `nine`'s load, on three cores:

| Nodes | Calls | Timed out, or waited in vain for the bucket | HEADs for each layer that was uploaded |
|--:|--:|--:|--:|
| 3 | 12,915 | 19 | 2.6 |
| 9 | 5,733 | 568 | 10, and 33 in the worst five seconds |

Every node looks at every sealed layer, and sends more requests once the store is slow. The check's gateway is one Python process, which passes about 700 requests a second, and fewer with a thousand threads.
So it collapsed for 15 s, and the shards' writes of their records timed out behind the HEADs. A real store would bear this load, but a throttled one is in the same position. The gateway now notes its requests by kind.

**The runner** had budgeted 1.3 cores for a run, which is what one takes when it is starved. The loads take whatever they get, so the runs with the most processes suffered most, and the core to which `overload` confines its nodes was everybody's.
Each run now has two to four cores to itself. That starts 16 at most on 32 cores, and a run on a small machine meets the same conditions as one on a large machine.

## Checks of the redesigns

Each ran once on two cores of a busy machine, soon after its design had landed. So these are no check of the final code either.

| Design | Configuration and seed | What it tried | Result |
|---|---|---|---|
| The VM's record | `tracked` 101 | Late attaching, others' sockets, and pauses through the agent's kills | **One wrong error,** since fixed. If a deadline ended just as tracking was declined, the caller got that internal error, which looks final. |
| Permits | `peers` 102 | 26 right permits, and five kinds of wrong one beside each | Held |
| Fences' tokens | `racks` 101 | One host or a rack, repeated after a refusal | Held |
| Early holds | `earlyopens` 104, `tickets` 103, `capturedisasters` 103 | 203 early holds, and 82 repeats that got another hold | Held |
| Forks and rollbacks on the host | `branchdisasters` 106, `branches` 108 | 77 forks and 67 rollbacks through recoveries, and then under grants, on remote agents | Held |
| Relatives' memory | `relatives` 113 | 140 mappings that shared a base | Held |
| Hot snapshots | `secure` 110, `tickets` 112 | Pins on other shards, also through recoveries | Held. It did not find the wrong date of such a pin's writer, which the simulation did. |
| Increments and intents | `sudden` 105 and 108, `distant` 109 | Nodes that die in a rush | Held, but see below |
| The mirror | `mirror` 108 | 203 snapshots and three sandboxes in the last rush | No rule broke. Its 40 s had too few deletions by a rule for a verdict. |

**The first runs of `sudden` proved nothing about intents.** They also held with the planted bug `coldStartDropsIntents`. A checkpoint's own commit is shipped some 20 ms after its answer, and a write that is on its way arrives although its node is dead.
So the gateway now delays the looks at layers, and then refuses the log. The planted bug then lost five checkpoints in one disaster.

Two first results were the check's own mistakes. It fenced holders by their IDs from before a salvage, and it rolled back to an abandoned capture without the grant that this needs.
A fork of such a capture takes no grant, so under grants it is refused. The caller must open its snapshot instead.

### Later runs

| Commit and seed | Seconds | Result |
|---|--:|---|
| cd8fd618, 116 | 130 | `wakes`, `copies`, `buckets`, `losses`, `strain` and `postgres` held. **`boxupgrade` broke `only_time` once.** |
| cba4f77b, 117 | 100 | `sudden` held, with stranded intents. So had `distantsalvages`, with seed 114 on an earlier commit. |
| cba4f77b, 117 | 130 | `nine` gave no verdict while it shared three cores with `sudden`: half of its calls were unanswered. Alone on them it held, with a quarter unanswered. |

In `boxupgrade`, an agent was killed during an open with a grant, and the repeat was told that the grant had been used. Nothing was lost. A kill between the image's record and the volume's gave the same refusal in a test, and that is fixed. The run has not been repeated since.

**Nine nodes still stall the gateway with no fault.** With several chairs, the same 40 s had 9 HEADs for each uploaded layer, and at least 369 of 5,379 calls timed out. The machine's load average was 122 then, so only the count of HEADs compares with the first run.

## The old bugs' scripts, after the redesigns

At d8063ede, 93 of the 99 scripts for losses, wrong answers and holes passed. Two show the open bugs `one-token-on-two-shards` and `S6`, and three need a real Firecracker, which was not there.
The last found [a close that outlived its caller](kubernetes.md#a-close-that-outlived-its-caller), and passes since that fix.

## The checks after the redesigns

Models that wrote none of the code ran these, for 150 s each. Every configuration held, and each gave a verdict.

| Commit | Seed | Configurations |
|---|--:|---|
| 84c53ea5 | 120 | mirror, sudden, earlyopens, distantsalvages, branchdisasters, capturedisasters, tickets, wakes, upgrade, nine, boxupgrade, losses, buckets, copies, distant, branches, relatives, tracked, peers, secure, postgres, racks, strain |
| 21c9a282, two small changes later | 121 | nine, buckets, losses, sudden |

The first shared its machine with other tests, and `mirror` took ten minutes for no known reason.

## The scripts again, on an overloaded machine

At c315f2ee, 84 of 101 passed at first. Five more had lacked a path or a Firecracker, and passed with those. Four met their time limit while a sync took seconds, and passed on a tmpfs.
So did one that had shown a live branch being abandoned. Its rule waits only 10 s, so we infer that one save took that long. Two show the two open bugs above, and five need what [has been removed](replaced-tests.md#every-test-that-has-lost-its-name-since-03).

## VMs that agents start, and a mirror with TLS

`machines` found [two slight bugs](bugs/a-deadline-spoilt-a-start-or-a-question.md) in its first minute. `securemirror` held in its first run, of 50 s. A model that wrote neither feature wrote both.

At 69eeca50, with seed 2 and for 80 to 120 s, `machines`, `secure` and `branches` held. The last two ran without `reboot_host`, which does not work in the network namespace that they were started in.
`securemirror` broke nothing, but gave no verdict: its mirror's time was from just before the first checkpoints. The check now waits for those.
