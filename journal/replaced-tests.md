# A review of the tests that the log and sandboxes replaced

**The problem.** A fault test may be replaced only by one that is as strict. Since 1eaaa134, some 135 test functions and six planted bugs
have lost their names or gone, and over 200 files of tests have changed.

**The method.** A model that wrote none of those changes read the diff up to **cb79cd7b**, apart from `lab/promises`. All verdicts are
**model-labelled**. Most rest on reading alone. Files whose edits were a few lines of renaming were sampled, and retention's five deleted
files and `survivor_test.go` were judged by their tests' names. The two fixes below, and the tests that were put back, have had no second reader.

## Weakened, and put back

| What was lost | Now | Result |
|---|---|---|
| Old disks wait under the member list that 1eaaa134 stored. The lists' tests went as "mechanism gone", but a cluster that is being upgraded has no head yet. | `TestOldDisksOfAShardThatMovedBeforeTheUpgradeWait/UnderTheMemberList`, and the planted bug `listIgnored` | **It failed:** nothing read the list, so the open bug `no-stored-list` had spread to 1eaaa134. A shard with no head now needs a log that reaches the list. |
| A second history deletes no files of the first. It had no replacement, although that bug is open. | `TestASecondHistoryDeletesNoFilesOfTheFirst` | **It failed.** Files that may be from before the bucket had the log are kept again. |
| Old disks wait under an earlier version's record, and one command starts them | `…/UnderTheRecord`, `TestOldDisksFromBeforeTheUpgradeCanTakeOver` | Passed |
| A restore waits for the DELETEs of format 8. The samples skip that check. | `TestARestoreWaitsForTheDeletesOfFormat8` | Passed |
| What a takeover lost is neither listed, pinned nor deleted before `accept-loss`. `recover --from-disks` still takes that path. | `TestOldDisksTakeOverOnlyOnAnOperatorsWord` | Passed |
| An agent replaces a hold that a recovery has lost. The test's checkpoint had come to ship the hold, so none was lost. | `TestVolumesOutliveTheLossOfAMajority` keeps one hold unshipped, and catches `holdsUnwatched`. | Passed |
| Seed 6286 passed with its fix taken out, because the schedules had moved. | `TestFsckOnALosingHistoryReportsNoLoss` needs no seed, and catches `fsckUnconfirmed`. | Passed |
| `wantLogsLost` took any lasting reason to wait. | It wants one that blames the logs. | Passed |
| A copy of the catalog gives an alert something to fire on. | It checks `tidemark_shard_leading`. | Passed |

Two wrong turns. The first set-up put back a record that was older than the copied disks, which rightly took the bucket for a copy.
It now takes both from one moment, and the real disks get their own record back. And the first fix took the format from the rows alone.
A killed replica may never have flushed those, so such files are kept too.

## As strict, or the mechanism is gone

| Change | Verdict |
|---|---|
| Forced starts became recoveries, in the engine, `test`, the torture test and the audit | Stricter: no publish, deletion, name or fence may be lost. Eras and starts from learners are gone. |
| The agent's `awaitClean` first ages the receipts of closed volumes | As strict. It runs the product's own sweep, on one directory, and exempts no path. |
| Retention's oracles | They follow the new rule, and judge named writers by content, which is stricter. The corrected case, a script's child of a checkpoint, is a true descendant. |
| The trash's oracle lets an undeleted snapshot have its name | Right: a deleted one still may not, and one that was never deleted must. |
| `--now`, `--even-if-alive`, `--discard`, `--discard-logs` and begun tokens | Each asks for the former behaviour. The new defaults have their own tests. |
| Tests of programs older than 1eaaa134, and of writers' rows | Gone with their code. |
| Six planted bugs | Gone with their code. `rejoinsByIndex` stands for `abandonedDiskRuns`, and `descent.txt` for three about writers. |

## Later changes

Another model, which wrote none of these, read their diffs. Its verdicts are **model-labelled**, and rest on reading alone.

| Change | Verdict |
|---|---|
| e52490c7: the twin founder does not see the mark `served` | As strict. The twin is to see the bucket from before the founding, and no assertion has changed. |
| 32693509: `publishesShareWithPins` has a test in `internal/server` | As strict for that bug. **Weaker end to end:** the flood in `test` no longer fills a shard, and the new test sets each call's class itself. |
| a2d85c8a: `TestFsckOnALosingHistoryReportsNoLoss` leaves the simulation | Stricter. The seed had come to prove nothing, and the new test also checks that the owner does report the loss. |
| a2d85c8a: the idle volume opens last, `wantLogsLost`, `runACopyOfTheCatalog` | Stricter. They add a fault or a condition, and remove none. |
| 44fac1c8: `TestJoinReplaceAndAddShards` waits until the new voters are shipped | **Weaker.** It fits G2, but in 1eaaa134 a crash just after a removal needed no operator, and now it can. That interval has no test. `awaitShippedVoters` is stricter. |
| e43b8a69: the audit's roles for sandboxes | Right, since the calls are meant for those roles. It expects an exact answer for each call and credential. |
| 7d539721: the audit begins its moves of names | The rules are as strict, and the moves still race. **The workload is narrower:** tokens never tie, and no two moves are begun at once. |
| 6fa7c200: the probe's keys in the torture's checker | As strict. It admits one more shape of key, only under `tidemark/probes/`. |
| 0c2ea4a2: the late publish names its writer | As strict under the new rule. The stale host has the highest step, and `across_labels` makes the snapshots compete. It no longer covers a host that names no writer. |
| ccb5453e: `why` takes a snapshot | As strict. It checks the new answer, and still that another kind of ID is refused. |
| f8ab3f8f: `TestTenantsAfterARestore` sets its rule with `SetRetentionNow` | As strict. That asks for the former behaviour, and no assertion has changed. |

## What stays weaker

- **Disks that return after `recover --from-disks` are erased,** although they may have the only copy of acknowledged commits. A forced start kept them.
  [They are now kept again](given-up-replicas.md), and a replica that diverges has a test.
- **During an upgrade,** a list that is gone counts as never stored, and a learner that the list names is not waited for. Both used to hold a cold start.
  Keeping the files of a replica that diverges, and is not removed, has no test.
- **An absent voter whose promotion is unshipped** is not waited for. Only early grants are at stake.
- **A disk that is lost just after a promotion** can leave a cold start waiting for an operator. `TestTheSurvivorsRealDiskReturnsAfterARecovery/in_a_cold_start`
  failed so in this review's one run of the engine's tests. The head probably still had two voters. Nothing is lost. [G2 demands that wait](regrouping.md#a-disk-that-is-lost-before-a-promotion-is-shipped).
- **Retention need not delete a branch** unless the rule has `abandoned_after`. Its oracles had also let a script lose its checkpoint at its release, which 3fedd73b mended.
- **A restore of a backup with shards of mixed formats** has no test. Nor has a squash during the server's steps of a deletion with names.
- **The repair of a name's lost half, and a silent holder that shard 0 has forgotten,** lost their tests on real processes. A takeover can still cause both.
- **The simulation** lets any family delete a layer that no record ever named (L5), and counts no leak in the tables of gaps, voids and roll calls.
- **In an outage of the store,** `storeOutage` counts condemned layers for the shard and not for each layer, and the audit's `TestStatus` passes if `audit` gives no answer.
- **Five known bugs ended by a smaller promise.** K58 and `redirected-bucket` are assumptions with no test. `token-on-two-shards`, `only-slow-replies`
  and `killed-restore-mixes` have tests of less than was asked before. Pins are also refused after half of the nodes restart without the store.
- **Most planted bugs that followed their code** apply, but have not been run again.
- **The table of bugs** names about ninety tests that no longer exist.

## The last changes

These verdicts are model-labelled, and go by the authors' descriptions. `awaitBalance` (4338b490) only adds a condition, and the case that it avoids has a new test.
`TestEachHistoryShipsALogOfItsOwn` (4497742a) hands one requirement of coverage to a new family, and runs the same schedules. Both are as strict as before.
