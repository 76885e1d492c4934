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
  `make test` runs 16,000 without it, and 200 of each family with it.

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

The [mutants](evidence/mutants.md) of the core, link and join models were all caught at once. Five of our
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
  refusal's record stays until the horizon passes that token. That no longer shows: see `TestAHolderWithTheNumberOfLinksMayUseNoFutureToken` in `internal/shard`.

## A mutant that rested on luck

Few schedules catch `alarmWithoutRecheck`. When 51a2730 changed how children are
forwarded, the first such seed moved from 843 to 2594, and the mutant survived the 2,000 seeds of `make mutants`.
The 5,000 of `make test` still caught it. It now has a test of its own, which stages the race.

## Families

Any new draw moves every seed. So new kinds of schedule are families of their own, each with a test. Adding
these two left the 8,000 ordinary schedules with the same number of steps, 38,062,523 (at 60bada5).

**`TestLinkRaces`** makes up for the links that [the forwarding rule](forwarding.md) took away. A shard forwards only
while it has fresh news of the other's load, and the stretched rests had made that news stale. Here that one chore
is not stretched. In 8,000 schedules of each (08eab1b's simulation, on the code of 52f2800):

| | Ordinary | Link races |
|---|--:|--:|
| A pinned chain crossed shards | 375 | 1,723 |
| A link was released | 2,028 | 4,620 |
| A link's pin was repeated after its release | 94 | 337 |
| A link's parent was condemned first | 43 | 88 |

`make simulate` adds 250,000 of them to its million. That should be about 100,000 chains pinned across shards, where the old rule gave 77,000.

## Forced starts

`TestForcedStarts` takes shards back to any commit since they were first ready, on any branch: together, one after
another, and while they settle. The old nodes go off and their DELETEs die. All other messages go on.
Clocks may go back with them. An operator takes over the records that are foreign, accepts the losses that the shards show, and resumes.

**It has a judge of its own.** The oracle believes that what it was told stays true, and nearly each of its checks would have needed an
exception. And what is promised depends on what the surviving logs hold, which no client knows. So the *historian* reads every commit as it lands.
From the first forced start the oracle is only the clients' memory. The historian requires that:

- A snapshot or hold stays, with its chain, unless its end was asked for or a forced start broke it.
- A broken one keeps its bytes until a shard on its chain, at or below that layer, is resumed.
- A grant is whole. The one excuse is a chain through lost rows, on a shard that has not settled since the loss.
- Once all are settled, whatever stands is marked as missing, or is whole and is promised again. Each link above it has a hold, no name dangles,
  and every shard has every fence that survived. A new host can pin every snapshot.
- No holder number is given twice. A token has one outcome until its record may have been lost.
- After the resume only what is reachable is left, and in the end no row.

**It can fail.** A first version ran against the design before settling (52f2800), with a shard counted as settled once it was resumed.
Of 10,000 schedules, 1,857 failed, and among them were the gaps that were known:

| First symptom | Schedules |
|---|--:|
| A leak, such as a forgotten link leaves | 662 |
| A shard lacks a fence that another has | 491 |
| A holder number is given twice | 263 |
| A snapshot or hold returns, or is granted, without its bytes | 252 |
| A name dangles | 80 |
| The resume is never accepted, as with orphans | 73 |
| The forced shard grants on a chain that has lost a row or a seal | 36 |

**Chance was not enough.** With starts forced at random times, 6 of 23 planted bugs survived 2,000 seeds. Most need one message to outlast both the
loss and the settling. Holding up a call and forcing a start at one end hardly helped either. What did was to lure the call with a short script, keep other faults
away, and undo the very commit that the message rests on (`trap.go`). Two of the six break no promise that we can find, and were left out. The other 21
[are caught](evidence/mutants.md#forced-starts), with one more, but the rarest in only 1 of 2,000 seeds. A schedule has about 14,000 steps.

| Seed | Where | What |
|---|---|---|
| 12094, of the first version | A draft of `settle` | The answer that a link's parent had gone was delayed. The parent's shard was forced again, to the branch that had it, and all settled. Then the answer dropped promised holds. Now a shard mends one page at a time (`answersOutOfOrder`). |
| 1946, of the first version | The simulation | It waited for `fsck` to end before it set the clocks right, and under a clock far behind a link's new tokens were born expired. `fsck` no longer runs rounds after a forced start, and is not simulated. |
| 37536, at 7eb7e6e | The first walk | A sealed layer was deleted, a late PUT stored wrong bytes of the right size, and a forced start brought its snapshot back. The walk compared only the sizes in a listing, so it was settled as whole. It takes an upload that is not bound to the declared checksum (I4). Now the walk asks the store about each object that is newer than the horizon (`sizesTrusted`). The simulated store has a right clock. |

Seed 37536 was the only failure in the first 100,000 at 7eb7e6e. With its fix (da45f5d) it passes, and so do the 70,000 from 100,001 on.
Once a start was forced, nothing checks that a refusal has a cause, or that deletion goes leaves first; [the audit](evidence/audit.md#corrections-to-the-audit) lists more. Restores, heartbeats and the listing of forgotten holders are not simulated.

## Several histories

The rules for deleting only with proof (I13 to I15) are about what no single history can see. So they have a third judge, the *referee*.
It keeps the tree of all commits of all histories, and knows which commit prepared each record. It never asks a shard whose a record is. It requires that:

- No layer, snapshot, hold or holder number is issued twice, by any two histories.
- A DELETE is for a layer that this history issued or an operator was shown, and in every bucket a record has named a commit of this history in which that layer is condemned.
- No history that contains the record has a reference to that layer, or a link whose hold is released. [The documented cases](../docs/reference/guarantees.md#what-can-still-go-wrong) are excused.
- A write replaces only a record of its own history, or the very value that an operator saw. A missing one is made again only on an operator's word.
- Nothing is granted after a cold start under a foreign record, after reading one, or after a final record.
- A snapshot or hold goes only if its end was asked for, or an operator was shown a missing layer of its chain.

It watches the forced starts too, and two new families. Both have one or two buckets, false 404s of layers and records, stale and short listings, and writes of records that are lost or land late.

**`TestRestarts`** is a healthy cluster, with power cuts and clean stops of one shard or all, also while it is founded. The oracle holds it to every ordinary promise, and no operator comes.

**`TestWaits`** cuts the power of all shards, and then ends every epoch before it has lasted as long as the wait. In half of its schedules, copies of those disks then wait beside the original.

**`TestCopies`** has three scripts. Twins are founded together, and one must get every shard. Or copies wait beside a healthy original, perhaps with one shard down, and must never write.
Or copies, old disks and blank ones start beside the original or in its place, records are deleted, and operators take over and accept losses without turning anything off.
In the end one cluster is kept and forced to start, and then exactly the chains that stand must be in the bucket, whole.

| In 2,000 schedules of `TestCopies` | |
|---|--:|
| A copy won a record with no operator | 570 |
| A history granted after it had lost the record | 199 |
| A record was taken over while another history ran | 330 |
| An object was deleted on an operator's word | 625 |

The seeds below are those of the drafts that found the bugs. Each bug is now [planted](evidence/mutants.md), unless no name is given.

| Seed | Where | What |
|---|---|---|
| 360, forced | `shard.Start` | Shard 0 answered a new shard's joining, and lost that commit. Its recovery looks for unlisted shards by their records, but a shard wrote its first record only after it had joined. So the new shard served without a fence. It now writes first (`joinsUnannounced`). |
| 4, copies | That fix | The twin that had lost shard 0 could now win shard 1, so that neither served. A new shard first waits until its shard 0 serves (`twinsShareShards`). |
| 181, copies | That fix | A shard whose record was deleted before it had joined never came up, and so could not be told to take over. It now goes on to join. |
| 248 and 1163, copies | Holder numbers | A cold start skipped the rest of its block of holder numbers only if it knew that it had been founded. A copy from just before that commit gave holder number 1 to a second host, whose fence would end the first one's holds. So did blank disks after the records were deleted. Asking whether a record had been prepared mended only the first case. Now every cold start skips, unless its claim of serials is the first that any history has made (`holdersOfAFounder`). |
| 45, copies | `JudgeRecords` | After taking over a missing record, shard 0 served nobody until it had written. The write waits for every shard, and a blank shard waits to join shard 0. An accepted absence now counts as checked, like an accepted foreign record (`takeoverLeavesUnchecked`). |
| none; by reading the last | `JudgeRecords` | The same deadlock in a healthy cluster with two buckets, after a power cut between the two writes of shard 0's first record. An unfounded shard 0 now waits for no other (`founderWaitsForOthers`). |
| 68, copies | `AcceptLoss` | An operator was shown one history's findings, and the acceptance reached another, whose serials were lower. It deleted objects that nobody had been shown. The serial must now be from the shard's present block, so a change of leader in between means running the command again (`acceptsAnotherHistorys`). |
| 38670, forced | `AcceptLoss` | A forced start brought back the mark of a link whose parent had since become whole. An acceptance before the first round dropped an intact snapshot. The command waits for settling, but the call did not. Findings can now be accepted only if they were shown by a settled shard (`acceptsUnsettled`). It was the one failure in 25,000 schedules. |

Two weak spots were found by reading, and are not fixed:

- A recovering shard 0 believes a 404 for the record of the shard after the last on its list. If that shard's joining was lost, and it is also down
  for the whole recovery, then it is left out of the rounds. A running shard lists itself again within a second. The simulated store does not lie there.
- If old disks win a record with no recovery, they may delete the parent of a link that they have forgotten, as the guarantees say. Nothing then tells the child's shard, which grants on that chain until some recovery repeats the link's pin.

## What it leaves out

`arbiter.Loop`, `store.Layers`, routing, the real engine and the SDK; filler, dry runs, presigning and
`ListHolds`; the engine's `Trouble`, and how it notices a cold start; the scrub, full buckets, and claims that are deleted. Two thousand schedules run 86% of the
statements of `catalog`, `arbiter`, `shard` and `collector`.

## A record that really went back

Seed 2612 of `TestCopies` failed with "shard 1 takes its bucket for a copy". The store had falsely denied the shard's record, so the shard sent a write that could only create it.
That write was delayed. The shard wrote a newer record, somebody deleted it, and the delayed write then landed. The bucket now had an older record than one that it had confirmed.
The shard stopped and asked for a takeover, which is what I15 demands. The simulation's check was wrong to assume that only a copy of a bucket can look like that.
Seed 7167 was the same, except that the first record had really been deleted. The check now excuses exactly the records that land in this way, and its operator takes over from a stale record, as `tidemark force-start` does.

## Three failures that shifted schedules have met

| Seed | What it said | Cause | Fix |
|---|---|---|---|
| 19, retention | A snapshot is kept beside two descendants. | The product's. A pin ignored a failed read of its snapshot's row, and answered with no marks. So nothing that its caller published could displace that snapshot. The first guess, a lost report of usage, was wrong. | The pin fails, and its retry gets the marks. |
| 16, retention | `Reporter.Accept` panics. | The simulation's. A decision that had timed out ran later, on the Reporter that had replaced its own. | It keeps its Reporter, as the accountant's does. It also never runs after a later decision, which `Arbiter.Do` promises. |
| 498, salvages | A name cannot be removed, because each token is from the future. | The simulation's. A history that started after the faults had ended got a clock that was 8 min 50 s slow, and nobody set it. | While names are removed, an operator sets a clock that has caused that refusal. Setting every clock would have taken the fault from the other schedules too. |
