# Regrouping, and one command to recover

**The problem.** A cold start polled all voters, and the disks were the only copy of the catalog. So a restart beside a dead node stopped its shard,
disks that had all gone back lost acknowledged commits, and the loss of a majority ended in a [forced start](forced-start.md), which gave up whatever
the survivor lacked. Eras, member lists in the bucket, and files that were set aside each limited one kind of that damage, and each had bugs of its own.
Once [the bucket has the log](../docs/internals/log.md), its head knows what was acknowledged and who the voters are.

## The options

| Option | Verdict |
|---|---|
| Keep the poll of all voters, and only add a check against the head | Safe, but a dead node still stops every restart. The model's `waitsForAllVoters` leaks. |
| Let any majority start whose logs reach the head | Two majorities can then begin one group, and an old disk revives the old one (`claimListsNodes`, `leaderAloneAdmits`). |
| **A majority claims the head with one conditional write** | Chosen. `lab/model/regroup` checks it, in shapes of up to 13.8 million states. |
| Recover offline, by writing new directories for stopped nodes | Not built. It needs a shell on every node, and stops the shards that are well. |
| **Any node carries out an order, with the steps of an ordinary claim** | Chosen. It stores nothing but the claim, so to resume is to repeat. |

## Choices made while building

- **The claimer need not be a voter.** A claim uses only gossip and the head. So the gate and `recover` share `Engine.claim`, and the pass travels in the node's report.
- **A list's group is that of the log's last committed entry, and not of its last entry.** A follower can append in a new group before its commit index has
  caught up. Its older list would then outrank a later one, and a new voter would take itself for removed, and drop its files.
- **The poll of all voters stays, in two places.** A shard with no head has nothing to claim: at its founding, after a restore, and in an upgrade. And a shard of
  one voter cannot change its leader for a quorum confirmation. The first try left that second use out, and no learner of such a shard ever started.
  `TestTheOldNodesReturnAfterARecovery` found it.
- **A removed replica keeps its files until the removal is shipped,** and `node remove` waits for that too. The first try reported the removal once it was
  committed. `TestTheLastFounderIsRemoved` then turned the founder off, and the shard waited for a voter that only the head still had.
- **G8 compares voters, and not versions of the list.** Waiting for each addition to be shipped would keep a shard on a full disk, whose leader can ship nothing.
- **Rows record the term of their last entry,** for G5 and G7. Digests cover that row, so they leave the term out, or an upgrade would raise the alarm.
- **The wait between claims is reset by a leader,** and not by a minute of service as first designed. A shard that keeps losing its majority still claims at most once in each question's wait.
- **The limit for a slow read during the question grows.** With a fixed one, a store that always takes two seconds would never let a shard start.
- **The log's bucket is written before the others.** Otherwise a crash between two writes leaves a record that the loaded rows lack, and the recovered shard stops as foreign.
- **A claimer concludes the comparison of buckets as a leader does.** A node beside no majority of its peers used to write only once it led, and it now leads only once it has written. Every recovery on a lone survivor failed until then.
- **A late beat forgives a leader only the time that it lost.** It used to restart the whole wait for a quorum. On a starved machine, a leader that was cut off then led for over a minute, and so would never have consented.
- **A node learns a head's member list only if it knows one of its nodes.** Otherwise a rehearsal on a copy of the bucket would join the real cluster.

## A disk that is lost before a promotion is shipped

`TestTheSurvivorsRealDiskReturnsAfterARecovery/in_a_cold_start` once waited for ever. It took a disk away 20 ms after the third voter's promotion, and restarted the others.
A leader then asked for a change to be shipped only every 500 ms, so the head had two voters, and one was now empty. Holding the promotion back gives the same wait every time.

G2 demands it. An early commit may be on the lost disk and the third voter alone, and a claim counts only the head's voters. Counting a list that is only on disks would
be a new protocol, with no model. Shipping each change at once narrows the window, and cannot close it. So the set-up was wrong: `awaitBalance` now waits for the head's voters too.
A test kept the other case, in which one `recover` went on from the disks.

## A crash before a promotion is shipped

That wait had a worse relative, with no disk lost. A claim listed only the head's voters, but the logs elect by the later list. If the only replica was moving, or a dead one was being replaced,
the new voter's vote was needed, and it could get in only once there was a leader. While the bucket is down, that window stays open. The model had not shown it, because its claims could list any node.

| Option | Verdict |
|---|---|
| Ship a promotion before it is proposed | Not built. A leader on a full disk ships nothing, and must still be able to move. |
| List the new voter, but take no floor from it | `newVoterSetsNoFloor` loses a pin beside one old disk. |
| Let others' holds wait only for the head's voters, as before | `othersIgnoreTheNewVoter` loses one in the same way. The code had that fault if the new voter was silent. |
| **Count the new voter like any other, and take a majority of either list** | Chosen. Two lists that differ by one voter have overlapping majorities, so this also ends the wait above. |

The new shape `shrinkEmpty` found an older fault. A removed voter counted as a copy, although no leader can get its last entries, so one empty disk lost an early commit (`strandedLogCounts`). It no longer counts if its log is ahead.
A shard of two voters that loses a disk still needs `recover`, as does one whose new voter dies while the head has only one other.

## A crash before a removal is shipped

`tidemark-lab torture --seed 6614` left a shard waiting for ever, with no loss. A node was lost for good, and its replacement was promoted. The lost voter's removal was committed at 8921
while the store denied records, so the head stayed at 8914, with four voters. Two of the three others then restarted. All three consented, and their logs were beyond the removal.
But the flag for others was set, and only one process had kept its log. So G2's fourth condition wanted every voter of the head. No shape of the model had both others and a removal.

| Option | Verdict |
|---|---|
| Ship the removal before it takes effect, or report it only once it is shipped | Not built. The lost node is then still a voter when the others restart, so the wait is the same. |
| Answer others only from the bucket while a removal is unshipped | Not built. The head's flag is already set, and cannot be cleared without the bucket. |
| Wait only for the later list | `excusesOneOfThree` loses a commit beside one old disk. A write can be committed together with the removal, by the leader and the removed voter alone. |
| Take a majority of the later list | `excusesAnyVoter` loses a commit beside one old disk. |
| Hold commits back during a removal, as during a promotion | Not built. It would cover three voters too, but stalls callers at each removal. A lost voter is dropped only once three others work, or its replacement votes. |
| **Do without the removed voter if three remain, all of them consent, and one log reaches the removal** | Chosen. Each majority of either list has two of them, so one old disk loses nothing. The other conditions stand. |

Four voters that restart one by one did not finish in 100 s, even with one fault. So the new shapes have one crash of all nodes, or of all but one. The removed voter never leads in them, and those with a write end at the new group's first leader.
The first version of them passed even with `excusesAnyVoter`, because its only claim listed all live nodes. Any nodes may now make the first claim.

| Shape | It has | States |
|---|---|--:|
| `removed` | Sound disks, and no operator. Under the earlier rule it leaks, as the cluster did. | 168,678 |
| `removedOld`, `removedEmpty` | One bad disk, or two empty ones. No commit is lost without an operator. | 667,563 and 464,619 |
| `removedTwoOld` | Two bad disks. Nothing shipped is lost. | 252,527 |
| `removedWoken` | A claim or a mistaken recovery beside the old group, which runs on | 1,250,935 |
| `removedOfFive` | Five voters that become four, and one bad disk | 3,343,748 |
| `removedOfThree` | Three voters that become two, and one bad disk | 1,385,413 |

The last found an older fault, for a shard whose `replicas` is lowered to one. The leader and the removed voter commit alone, and the leader comes back on an old disk. If the removed voter knows of its removal, it sets no floor,
so the commit was lost although every voter had consented (`ignoresTheRemovedOfThree`). Such a shard now waits for the right disk or for `recover`, as it does if that log's tail was never committed.
The first repair let the removed voter consent while it ran, and it learned of its removal after the claim (`trustsARunningRemovedVoter`).

Two things remain. If five voters become four, a write that is committed together with the removal may be on only two of those, so two bad disks can lose it while the fifth is absent. The guarantees already exclude several old disks.
And a restart before the removal is committed still waits, like any restart beside a dead voter.

## What it costs

A cold start under a head that is not final waits 3 s for the question. The wait that followed the election is skipped after a claim, so the sum is as before.
A cold start now needs one write to the bucket before it has a leader, so `status` reports a refused write as the reason why a replica waits.
One survivor of three is no majority, so `recover` loads the shard, and the early grants on that disk go.

## What is left

- `recover --from-disks` is the old takeover, for a head that is gone, damaged or rolled back, and for undoing a restore. It can lose what the disks lack. `salvage` should replace it, once that reads disks.
- A shard that has no head and has lost most of its disks can only be salvaged. A forced start could go on from one disk.
- The flag for others is always set, so a restart beside a dead node still waits unless the stop was clean. The engine's tests cover the clear flag.
- `up --recover` works only on the built-in engine.
- The time to load 20 million layers has not been measured.
- The catalog still has `EnterEra`, which only the simulation and some tests call, and reserves still use `AwaitReplicas`.
- The `moved` and `kept` shapes of the model `gate` describe the stored lists and the vouching that the head has replaced.
- The simulation has no Raft, so it runs neither claims nor loads. The engine's tests run both, in one process, and `test/recover_load_test.go` on real processes.

## A recovery of 20 million layers

The benchmark loaded 20 million layers into four shards, and fenced its 20,000 holders. The three nodes' directories were then deleted.
`tidemark up --recover` served again after 53 s, in one run on eight cores of a busy machine with a local store. Each node used 107 s of CPU and 1.7 GB. The aim is two minutes.
