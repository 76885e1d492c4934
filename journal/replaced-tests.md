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

# The second review: since e46acc38

Reserves, the lists of deletions, the restore of backups, takeovers and the rounds of recovery were deleted, and their tests with them.
A model that wrote none of that read the diffs of the tests, the models, the planted bugs, the three harnesses and the simulation's checkers. All verdicts are **model-labelled**.
Deleted files were mostly judged by their tests' names and comments. The simulation's faults, and the lies of the promise check, were not read. What was put back has had no second reader.

## What was weaker, and is strict again

| What was lost | Now | Result |
|---|---|---|
| `TestAFastClockDoesNotDateALinksNewTokenFarAhead` went as "mechanism gone", but tentative links get new tokens. | The same test on such a link, and the planted bug `newTokenByTheClock` | **It failed.** [The bug had come back](bugs/a-fast-clock-dated-a-links-token-far-ahead.md), and is fixed for new layers. |
| `TestAGrantStaysUsedWhenItsHoldComesBack` came to accept `token_mismatch` after it failed. | It demands `not_granted`, also once the holder has its new ID. | **The agent is changed,** since its caller has sent no token, and needs to hear that the grant is used. |
| With that answer the catalog refused, so nothing tested the agent's own refusal of a hold that has come back. | `TestNoVolumeGetsAHoldThatWillBeReleasedAgain`, and `returnedHoldIsUsed` | Passed |
| A restore refused a frozen cluster. Its replacement never went back in time, and the test of undoing killed the nodes first. | `TestGoingBackUnderAFrozenClusterLosesNothingForGood` | Passed |
| The agents' power cuts came to rest between rounds, and to refuse heads first. So no cut met a head on its way. | `TestAFleetOutlastsPowerCutsAtFullSpeed` | Passed |
| `TestTrash` stopped sending resumes across a loss after three seeds failed. A resume now names the pause that it ends, but the simulation read that on delivery. | Each loss is followed by resumes from before it, and `lateResumeVouches` is planted. A resume that has seen the doubt still vouches, by design. | Passed. With the bug planted, the first of those three seeds fails again. |
| `TestWitnesses` was left with an empty loop, where it had written a backup to a copy of the bucket. | It confirms a part of a base there. | Passed |
| The torture no longer looked for unaccounted objects. | It demands none, during a doubt too. | `TestLossOfAMajority` passed. |
| `TestAttachReplacesALostHoldBeforeDeletionResumes` looked for the lost hold under a holder that `attach` no longer used. | It looks for that hold under all holders. | Passed |
| Half of `TestAnotherHistorysLogIsNotContinued` needed no takeover. | `TestDisksThatLackShippedEntriesDoNotContinueTheLog` | Passed |
| The planted bugs `sizesTrusted` and `floorOutlastsTakeover` went, although a salvage has both rules. | `sizesTrusted` and `floorOutlastsSalvage` | Both are caught. |

## What is as strict, or has lost its mechanism

| Change | Verdict |
|---|---|
| `stopRecords` and `loseDisks` ask the question first. | As strict. They wait for the same failed write, which an idle shard no longer tries by itself. |
| `TestProcessesVouchForTheLogsThatTheyHaveKept` repeats an event that needed two claims. | As strict. G11 forbids vouching then, which it now checks. A wrong value ends the test at once, and it passes only after one claim has vouched. |
| `TestANodeTakesOnlySomeRebuildsAtATime` and `TestConformance` | As strict. Each only waits for the state that it had assumed. |
| The two tests of an unshipped promotion | Stricter. They allow no operator and no lost commit. |
| The model `regroup` excuses a leader of an earlier group that cannot commit. | Right. The later group's leader is still judged. |
| The model `linked` sends a lost add again only with `durable`. | Right: `ledger.addAgain` does that. The model also lets holders answer sooner. |
| The simulation's oracle is never switched off, and only the holders of forgotten tokens are fenced. | Stricter |
| `TestLostOpensOfSandboxes` excused a stray hold after seed 70 failed. | Its first form fenced the holder, which hid other leaks. It now releases that one hold, and **the bug is listed as open,** with a test. |
| The audit, the torture and the promise check accept no loss after a recovery. | Stricter. The early adds that they newly excuse are those of L1 and L3. |
| `TestFailoverDuringMarkAndSweep` holds a fifth of the keys back. | As strict. The condition and the kill are the same. |
| `TestOldDisksOfAReplicatedShardForgetNoHold` gives its holder a ticket. | The guarantees name the case with none, and `TestThreeSlightlyOldDisksDeleteNothing` has it. |
| The planted bugs `serialsUnclaimed` and `holdersOfAFounder` | Rightly gone. `TakeSerials` refuses a block that is not reserved, and no copy can take a bucket over. |
| Tests send `pause_version`, and one compares proofs without their receipts. | As strict |
| The stand-in for Firecracker, QEMU's firmware, and the words of a salvage's pause | As strict |
| The benchmark's pins by name moved to another of its tests. | As strict |
| `localtest.AwaitRoom` | It delays only a test's start. One test set its deadline before that wait, and now waits first. Tests do meet a starved machine less often. |
| `make test` and `make test-long` | By `make -n`, they have every package, seed count and race check of before, but for the race detector on the models, which have one thread. The simulations have lost their time limit. |

## What is weaker than at e46acc38

- **A salvage ends a frozen cluster,** where a restore refused unless it was told to discard the logs. The manual says so, and it can be undone.
- **The promise check runs no salvage,** and so no longer tries a hasty resume under faults. The audit and the agent's tests have both, with fewer faults.
- **Interrupted commands meet stalled transfers,** where the whole store was frozen. `TestCtrlCLeavesNoHoldWhileTheBucketIsDown` keeps that fault for Ctrl-C, but no command is killed under it.
- **`lab/sim` replaces no snapshot by its copy** since the family `Backups` has gone. Retention's own simulation does.
- **The audit's `TestRecovery`** no longer loses a shard that has just been recovered on one voter.
- **Disks of the last release with no member list** now wait after a crash, so their test puts the list back. That costs an operator, and loses nothing.
- **The promise check allows any DELETE in a log's folder.** Only its later recoveries show that the log is whole.
- **Most planted bugs that followed their code** apply, but have not been run again.

## After rows moved into memory, and layers began to point

Another model, which wrote none of these changes, read what tests and planted bugs have lost from 9613ef3d to a130713b, whether or not an author had listed it. The verdicts rest on reading.
It did not read `lab/realvm`'s rig and timings. Its own three additions have had no second reader.

| What was weaker | What is strict again |
|---|---|
| The promise check counts a dead fourth voter until it is heard again (a72a9f4f). The reasoning is right. But a drained node that came back with no replica was never heard, and so excused each later doubt after one death. | A node that answers with no replica is heard too. `doctor.py` has the lie, and it is caught. |
| The volumes' tests count objects and not requests, since uploads are hedged. So they would pass if every upload were sent twice. | `TestAnUploadThatIsNotLateIsSentOnce`, which fails with a second request planted |
| `TestOnlyTheRulesWriteRows` let any package that may delete a row make a reference's key. | It restricts who may name a `Reference`. |

| Change | Verdict |
|---|---|
| The kernel kills the server inside a writeback (374a104c). | As strict. The kill comes at the first write and not after 1 MiB, but each caller still demands a failed `msync`, and most demand lost bytes too. |
| The fill's test expects 5 requests at once and at most 14 (2290e840). | As strict, but this review missed that the 5 depended on the goroutines' order. Its replacement, 32 MiB in at most 6 requests (53538985), is as strict too. |
| The simulation replaces its reporter after a failed decision (4b210d78). | Right. `Accountant.startOver` does so after the same two decisions. |
| A round with faults may leave more than full passes do (d27d7f9a). | Right. Any extra deletion still fails, and a real full pass must keep all that is left. Such a seed loses its later rounds. |
| The three tests of `writeback`, and `spillDropsDeletions` | Replaced by `TestRowsAgainstAMap`, which commits during each checkpoint, `TestAScanSeesOneMomentWhileRowsMove` and `deletionLeavesNoMark` |
| The tests of the arbiter's overlay and cache, `cacheNotUpdated`, and the bound of 8 reads for a chain | The overlay's has moved to `tables`. The other mechanisms are gone. |
| Raft's tests of damage, failed syncs, full disks and hanging reads make their rows cold first. | As strict. They still meet Pebble, and the checkpoint has cases of its own. |
| A stalled upload holds up its repeats too. | As strict. Otherwise a hedge would pass the stall, and the case would not come about. |
| The search of the bucket decodes S2. | It fits the envelope. As before, nothing shows that this decoding can find a secret. |
| An unchanged file may take 22 bytes, not 20. | Right. The index has two more counts. |
| The product no longer refuses `--track-writes` and attaching. | Right, since tracking is on. |
| The door's counts, the groups' beat, the proofs of a recount, PostgreSQL's mirror, the fuzzers, and two more pure imports | As strict, or stricter |
| `sealBeforeCheck` expects another line, and `mergeShiftsAPointer` replaces a bug that only panicked. | As strict, with `batchSkipsTheGuard` |
| The simulation's reporter decides in order, and an operator sets a slow clock after the faults (01e51391). | Right. `Arbiter.Do` promises that order, and a refusal under a right clock still fails. |
| The simulation leaves out two more rows when it looks for leaks. | Right. They are the fences' counter and a keeper's floor. |
| The test that counts retried bytes answers no hedged repeat (38c21c9b). | Stricter, since a hedge cannot stand in for a retry. |
| The test of an idle host waits until the nodes have noted it (39ae9ced). | Right. It had hoped for that, and a holder that no running node knows is a stated limit. |
| The last release pushes what it must read (9d92aa6f). | Right. The changelog says that it refuses layers of format 3. |
| An upgraded cluster's last upload is released durably (81d6d5fa). | Right. Promise 100 lets a recovery undo an early release, and the early pin is still tested. |
| `TestTheRouteOfABatchableCallAddsNoStep` exempts `GetName` (bb1f3de1). | Right for now, as that route only adds the copies. A check that is added there later would go unnoticed. |
| Most tests of real and stand-in VMs now take the tracked capture. | The full capture keeps its own tests. But Firecracker's stress test and Linux scenarios **no longer run an unattached VM.** |

These are weaker because the product is. The first two are among [the limits of the promises](../docs/evidence/promises.md#where-the-product-promises-less).

- **A minority of a large cluster can vouch for itself,** if it spans two zones. [The committee's entry](witness-committee.md) has the reason and the odds.
- **`TestAGrantThatWaitsForTheDiskHoldsUpNoOther` has gone.** A decision that reads a cold tombstone holds up its shard, and only a pin's old token is read ahead.
- **A running replica does not read its checkpoint back,** where the digests used to read all its files. It replaces that file within six hours, and a start finds the damage.

## After shards began to sleep, and releases to ride

Another model, which wrote none of these changes, read every change to an existing test and to the fault tests' checkers from 3b6c8c98 to 19ba0b08. The verdicts rest on reading.
It did not read the promise check's new loads and faults. Its own changes, here and for [the planted bugs](planted-bugs-that-went-stale.md), have had no second reader.

| What was weaker | What is strict again |
|---|---|
| For MinIO's sake, a second PUT asked before it sent its body. But the test also checks that a refused body harms no layer on Ceph. | Only MinIO is asked. That was not run on either store. |

| Change | Verdict |
|---|---|
| Ceph's common cases also run on MinIO, and state the size of their parts. | As strict. The sizes are the former ones, and each store has its exact status. |
| The promise check's gateway accepts in 64 threads. | As strict for every ordered fault. No test now has a store that is slow to accept, under which nodes piled up connections. |
| One runner starts all fault tests. | The 31 older configurations keep their options, seeds and lengths. It is stricter about a run's exit code. |
| A try that was turned away excuses nothing, and more racks are fenced. | Stricter |
| A deposed group's grant is needed only as long as the hold that replaced it (7320ff04). | Right. It takes a later group's answer to the same token, and does not cover a grant that was settled. |
| A disaster may undo a pin whose reply the load threw away (6e9bf10e). | Right. Only that try is excused, and only if it was early and at risk. |
| The benchmark dates a replayed publish by its token (b857cb26). | Right, since the window is promised by the token's age. |
| The test of the bucket's log reads each lineage after the founding. | As strict. Its faults begin later, and any new lineage still fails it. |
| `TestOnlyAnOldTokenIsReadAheadAndNotInABatch` has gone. | So has its mechanism. The tests of detours cover every cold read, which closes the gap above. |
| `push --diff` of a volume's file must be refused. | Right, and in the changelog |
| A sleeping follower stands 150 ms after a late pulse. | Exact as before, for a slower product |
| The test of faults during sleep waits until a node has rejoined. | Right. Otherwise it takes all three copies at once. |
| The kinds' sizes, the overlay's pages, the words of `prune`, TypeScript's last close, and output without its notices of waits | As strict, or their mechanism is gone |

The promise check sets `GOMAXPROCS`, so its nodes never change their number of threads. Torture's do.

The same model read the new tests for ways to fail by chance, and the older ones that parse a command's output or intercept PUTs. It mended three, of which none had been seen to fail.
The test of colours and the SDKs' `asAdmin` took a notice of a wait for output. `TestTheRepeatOfAnAbandonedPinGivesWay` took a late second try for the repeat.

## After the fixes to lifespans, the trash, deletions and seals

A model that wrote none of these changes read them. The verdicts rest on reading, and it did not run the planted bugs.

| Change | Verdict |
|---|---|
| `TestARuleReadsEachLayerTwiceHoweverManyItKeeps` and `trustsEverySuccessor` have gone. | So have the trusted readings. Their replacement is stricter about damage. No test now bounds how often a rule reads a layer. |
| `TestAMistakenPruneOrANewRuleCanBeUndone` and `TestAWorkerWithNoTrashAppliesNoNewRule` count only the time of deleting. | Stricter |
| Retention's planted bugs moved to the new code. | They break the same conditions. `headExpires` now also changes what a listing shows. |
| Three tests of a trash that yields now want it to stay. `trash_room_test.go`, `allTrashYields` and `yieldIgnoresLeast` have gone. | The mechanism is gone. The tests still check that room can be freed, and `trashYields` catches any early emptying. |
| `TestTheSampleOfALosingHistoryReportsNoLoss` goes through `Check`. | As strict. The confirmation has moved there. |
| `TestTheRouteOfABatchableCallAddsNoStep` exempts `DeleteSnapshot`. | Right for today's route, but a check that is added to it later would pass unseen. |
| `TestTheCostOfASealDoesNotGrowWithTheCluster` has become two tests. | Looser, by just the recorded cost of the majority. The tests of committees kept their strength through `byCommittee`. Neither test counts beacons. |

## After the fixes to the agent's receipts, holes and imports

A model that wrote none of these changes read them. It did not run the planted bugs.

| Change | Verdict |
|---|---|
| `leaveUnanswered` writes the open's receipt. | As strict. The folder that it used is gone. |
| `TestACallerWithNoTokenThatHungUpGetsItsVolume` waits for the name's lock. | As strict. The node is frozen, so the caller still hangs up before any answer. |
| `flatten` ignores the root's entry, and applies a hard link's header. | As strict, for the new rule. The reviewer did not compare that rule with containerd. |
| `TestAVolumeShowsItsHolesUnlessTheyCouldMislead` asks for the holes. | The same assertions. `TestZerosAreHolesOnlyForReadersThatAsk` covers the other readers. |
| `TestMeasureMemory` writes `memory.diff` in place. | The same writes, and one more read of 32 MiB. It was not run. |

## After the fixes to early answers and holders

A model that wrote none of these changes judged them, and ran no planted bug. A verdict with a star rests on the author's description, and the others on the diff.

| Change | Verdict |
|---|---|
| Resumes pass `--alarm` or `--unclean-stop`, and one first waits for the shards. | As strict. Each asks for the former behaviour. |
| The harness shortens `wait_after_salvage`, and clones are perfect copies. | As strict. The new guards would hide the older ones. |
| `lateResumeVouches` names a test in `internal/shard`. | As strict for that bug. **The simulation's default seeds no longer reach it.** |
| The simulation excuses the hold of a refused add. | Right. The token must be refused as `layer_condemned`, and no client may have been told of the hold. |
| It excuses a deposed keeper of names, and its operator vouches when a resume is refused. | Right. The excuse applies only under `"never"`, but there it covers any stale shard, and not only the one that answered. |
| `TestAttach` lists holds after the thaw. | As strict. The command must still end before it. |
| Tests that pin in an outage, or need an operator, run under `"never"`. | As strict for that setting. **Weaker for the default,** which torture's `--lose-majority` and the fleet's outages no longer run. |
| Tests of doubts and of replicated fleets run with `without_lease`.* | As strict about restoring holds. **They no longer run the product's default.** |
| Rewritten tests of recoveries and opens, and the promise check's dropped excuses* | Stricter |
| Two tests count holds with `GetCollector`.* | As strict |
| The test of the week's flag, five planted bugs, and the timed open with no bucket* | Gone with their mechanism |

## After the fixes to upgrades and salvages

A model that wrote none of these changes read them. The verdicts rest on reading.

| Change | Verdict |
|---|---|
| Two tests and the simulation now forbid a head with no base. `TestAnUpgradeEndsReservesOnceEveryShardHasABase` awaits `log_awaits_base`. | Right: they asserted the bug. Stricter about data. The load now begins after the upgrade, but `TestUpgrade` keeps one during it. |
| `TestAllNodesCanBeUpgradedAtOnce` stops cleanly. | As strict, with the two new tests of a crash. |
| Three tests of unclean upgrades want a refusal. | Their final checks are the same. A gap: `PausedByEarlierVersion` and `ModeStranded` remain, and these tests no longer reach them. |
| The tests of a shard that moved use `wait_for_store = "always"`, or want a refusal. | As strict, but they no longer reach the start gate's "left no member list". |
| `TestOnlyOneOfTwinFoundersServes` hides the claims too. | As strict. They did not exist before the founding. |
| The known bug of a lost link became two tests. | A forgotten link is now tested only in `internal/shard`. The test on real programs has a replaced one. |
| `localtest.Salvage` with no flags empties the disks first. | The assertions stand, but its tests no longer show that an ordinary disk causes no refusal. One run on real programs, killed under load, showed that. |

## After builds began to confirm an ancestor's copy

A model that wrote neither the fix nor these changes read them.

| Change | Verdict |
|---|---|
| `TestAnAncestorsDamagedSumsOnlyCostSpace` and `TestTheSumsOfALayerThatWasJustBuiltAreNotReadAgain` count only reads beyond a layer's chunks. | As strict about sums and indexes. Reading the chunks is the fix, and other tests require it. |
| `TestACheckpointOnAnEncryptedChainNeedsNoRequest` gives only the changed block, without 8 MiB of equal ones. | Looser, by the fix's cost: equal blocks now need requests. It also asks the cache for fewer pages of sums. It still forbids any request. |

## After the fixes to wrong answers, holes, hangs and leaks

Models that did not write these changes read them.

| Change | Verdict |
|---|---|
| `TestAccess`, two audits and the rule `refused` take `unknown` as the refusal of another tenant's deletion. | The tests are as strict, and check that the snapshot stays. The rule was too loose, and was narrowed. |
| `TestSnapshotsThatDisplaceNothingHoldUpNoPass` allows 23 listings, and not one. | Looser. One was possible only by ignoring old snapshots. |
| A fenced host's read of memory must fail, and not wait. | As strict, but promise 67 is weaker. |
| `TestAPushWithACacheReadsOnlyTheIndexesAgain` counts one more read for each ancestor. | As strict |
| `TestTheLogLeavesBallastForADeletion` stops its load when a shard would. | **Weaker.** No test has the writers that ignore a full bucket, such as registrations and settings. |
| `TestPinsGoOnAfterAFailoverWithTheBucketDown` wants `AddLayers` to work. The test of a new host without shard 0 uses real nodes. | Right, and as strict |
| Two tests of the log in a full bucket set `log.keep` to 0. | **Weaker.** They relied on the bug. With the default, the log does grow there. |
| The test of an unfit store lets only four races go well after the restart. | As strict |
| The test of keys that are not replaced reads standard error. | As strict for the bug, but any error with the word "credentials" passes. |
| `TestNoEpochOutlivesARollback` runs without the copy in memory, which answered its read by chance. | **Narrower.** Its two commits are no longer tried with that copy. |
| The test of a Draft's tokens wanted an expired one replaced. | **Wrong.** That hid a second snapshot, and the old assertion is back. |
| The test of a released hold is split in two. | Stricter |
| Firecracker's main job pauses again after the one documented refusal. | Accepted. It no longer demands that an owner's first pause can be saved. |
| The test of commands' holders has a quota of 10, and not 4. | **Weaker.** Below 10, commands can still keep the agent out for an hour. |
| The rule `never_early` allows the deletion of tickets' stubs. | **Looser.** It would miss that of a live ticket's. |
| The rule `true_refusals` lets a full node refuse a new name. | It was too loose, and was narrowed as its reader proposed. |

## After changes to keys and to commands' holders

| Change | Verdict |
|---|---|
| `TestANodeWithOtherRootKeysStoresNoKey`, `TestNoRootKeyIsAddedToAKeyringThatHasGoneBack` and `TestASalvageKeepsARootKeyThatOnlyTheDisksHave` give `keys add-root` the flag `--nodes-stopped`. | As strict, says a model that did not write the change. The flag only restores what the command did when no node answered. No assertion has changed, and the second still demands its own refusal's words. |
| `TestShortLivedContainersDoNotUseUpTheQuotaOfHoldersForGood` waits for shard 0's fence, with `suspect_after` at 2 s. | It has the same bounds, but no longer demands the fence by the command's end, [which lost holds](bugs/a-command-fenced-its-holder-by-a-listing.md). A model that did not write it found it **looser, by the fix's cost:** the fence may take a minute. It still failed when a planted bug kept the command from reporting its last end. |

## After the long suites

| Change | Verdict |
|---|---|
| `FuzzReplies` takes a frame with a cause for a refusal too, and decodes none that says "too large". | The fuzzer failed on the first kind, which is younger than the test. As strict: such a frame is a refusal, and the client never decodes the other kind. |
| The simulation lets a hold that nobody was told of end with no record, if its token is below the horizon and its chain has lost a layer on another shard. | `TestRecoveries -seed 4552` failed at 73b2118f, where `refuseAfterAll` rightly wrote no record. Its reader found it as strict for every hold that a client was told of, or whose chain is whole. It does not check why any other ended. |
| The tenant of `TestUpgrade` sends its key unbound, as a client of the previous release does. | It failed because today's client binds its key, which old nodes refuse. A client that fell back would give its key to a thief who asks. **Narrower:** a new client with an API key no longer works before the nodes are upgraded, as the changelog says. A second model accepted that, since cb26539d already says to upgrade the nodes first, and no assertion has changed. On real programs, a key from cb26539d worked with both command lines after the upgrade. |

## After the SDKs began to read the count of undeletions

`TestAnUndeletionKeepsItsAgeUnderANewLeader` was expected to fail. It wanted an age that a new leader cannot know.
`TestADeletionJustAfterAnUndeletionOutlastsItsLeader` took its place. Its reviewer found it **weaker**: its fault never hit the new read, where [a delay lost a snapshot](bugs/a-new-leader-refused-a-deletion-after-an-undeletion.md#review). That fix is undone, and the old test is back.


## After a pause within an instruction was refused

`TestFirecrackerUnderStress` demanded that every VM that its owner has paused be saved. It failed once on [the documented refusal](bugs/a-firecracker-was-saved-within-an-instruction.md) of a pause within an access to a port.
The test was wrong: the agent could pass it only by saving a state that repeats the access, or by running a VM that its owner has paused.
On that refusal alone, it now checks that the VM is still paused, resumes it and pauses it again. The fifth try must succeed. Its seed, kills and checks of each snapshot are unchanged.
A second model read that and accepted it. It is looser only in that the first pause need not be saved: any other error still fails it. A repeated try gets no kill of its own.


## Tests that had become weaker

A model that had not weakened these tests judged them. A second model read its changes. All but the first only add tests, faults or demands.

| Test | Verdict |
|---|---|
| `TestFullDisks` | **The test was wrong.** It wanted pins with no ticket served while the store was full, and promise 104 now says that only of `wait_for_store = "never"`. It runs unchanged under that setting. By default, that one step demands a refusal that blames the bucket and says to retry, and then a recovery with no operator. It does not time the refusal. The second model ran both halves, which passed. It is as strict under `"never"`, and **weaker by default, as promise 104 is.** One clear refusal satisfies it, however unclear the earlier ones were. |
| `TestFrozenNodeIsLeft` | The order that it lost is `TestAPinDoesNotWaitBehindAProbeOfAFrozenNode`, with a new client. Five pins have 30 s in all, so a shorter delay goes unseen. |
| The flood of publishes | `TestAFullShardOfPublishesRefusesNoPin` fills a real shard again, through 16 trunks. `TestAFullShardOfPublishesMakesProgressOnOneCore` does so with three nodes on one core. Both are in `make hardship`, with no race detector. **Still weaker:** `TestTheft`, `NamesUnderFire` and the tests of moving leaders do not run starved. |
| `TestLostOpensOfSandboxes` | Strict again already. Its excuse for a stray hold went with the bug. |
| `TestJoinReplaceAndAddShards` | It still waits until the voters are shipped. By reading, `TestACrashBeforeAPromotionIsShippedNeedsNoOperator`, `TestACrashBeforeARemovalIsShippedNeedsNoOperator` and `TestTheLeaderDiesAsARemovalCommits` force what it met by chance. None of those adds a shard. |
| `TestTheBucketAlwaysHasEveryAcknowledgedDecision` | No node may report a hole at the founding, and with Raft each lineage needs a term of its own. **Still weaker with PostgreSQL,** whose positions have no terms: the first version of the check failed there for that reason. |
| `TestAFullCommitReachesEveryReplica` | One lead must now outlast five of the largest commits, and commit again. It may try again, since a busy machine has elections of its own. So a commit that only sometimes costs the lead goes unseen. |
| `AMergeThatWasTakenAwayStopsNoCheckpoint` | `AMergeReleasesTheHoldThatItTookAgain` forces the order that was inferred, and demands that the agent release the second hold. |
| `TestTheRepeatOfAnAbandonedPinGivesWay` | Strict again. Each repeat must give way, and there are at least three. A repeat is told from a late first try by its field `unwanted`. |
| The simulation, against `oneCopyWillDo` | Caught again. A withdrawal now often misses the first copy, even where no other message is lost, and the test fails if none does. |
| The simulation, against `putBackUnprepared`, `verdictBeforeShipped` and `secondPlaceStays` | **Still weaker,** as far as we know. They were not tried again. |

## A wait for an idle shard's head

`TestCursorsExpireWithTheLog` failed in CI, and in 1 of 6 more runs. A shard lets go of an old base only when it writes a head, at least `log.keep` after the next base. The test left the shard idle,
so it waited for a head that the background happened to write. It now publishes while it waits. Its limit and its demands of cursors are unchanged. An idle shard still keeps its log longer than `log.keep`.

## The audit of retention

`retainer.look` took a cancelled listing for an empty one, and accused deletions that never happened. It now concludes nothing from a listing that failed. Its patience is unchanged, so [late expiries](promise-check-with-seeds-74-and-75.md) will probably still fail `audit-tenants`.

# The third review: since cb26539d

A model that wrote none of the changes compared each test that had lost its name by 61b201be with what took its place. All verdicts are **model-labelled**.
It did not look for changes to tests that kept their names. Its own additions only add demands, and have had no second reader.

## The twelve tests that lost their names

| Test | Verdict |
|---|---|
| `TestACallerWhoGivesUpHidesNoRoomFromOthers` | Gone with its mechanism. Nobody asks the trash for room. |
| `TestTheTrashYieldsToAFullBucket` | It asserted the bug. `TestTheTrashOutlastsAFullBucketAndCanBeEmptied` demands that nothing goes, and still that room can be freed. |
| `TestAnUpgradeDoesNotWaitForTheFirstBases` | It asserted the bug. `TestAnUpgradedShardConfirmsNothingBeforeItsFirstBase` is stricter about data, since it also recovers from the bucket. Its load begins later. |
| `TestAnUpgradedShardShipsWhileItsFirstBaseIsWritten` | It demanded a head from which nothing loads, which is the same bug. |
| `TestUncleanUpgradeFromTheLastRelease` | `TestUncleanUpgradeFromTheFirstRelease` has the same release, crash and final checks, and demands two refusals on the way. |
| `TestALinkThatAnEarlierRestoreHasLostLeavesNoHold` | It was expected to fail. `TestAnUnfinishedRestoreIsLeftToTheFirstRelease` and `TestAMigrationEndsOnlyTheHoldsThatAnEarlierRecoveryHasLeftOver` have no excuse. The latter has the forgotten link. |
| `TestAHostThatHasJustRegisteredIsServedWithoutShard0` | It was expected to fail. `…WithoutShardZero` runs on real nodes with no excuse. It pins, where the old one added layers. |
| `TestTheFlagForOthersIsClearedAfterAWeek` | Gone with its timer. Each leader sets the flag by `wait_for_store`. |
| `TestAFencedHostWaitsOrFailsAndThenStartsAfresh` | As strict for the new rule: the read of memory must get `SIGBUS`. `TestAReadOfMemoryWaitsForAHoldThatWasTakenAway` keeps the wait. |
| `TestAPushWithACacheReadsNothingAgain` | `TestAPushWithACacheReadsOnlyTheIndexesAgain` has exact counts too, which are higher by the fix's cost. |
| `TestTheCostOfASealDoesNotGrowWithTheCluster` | Looser, by the recorded cost of a majority. `TestSealsShareTheirMajority` bounds the cost under load. |
| `TestARuleReadsEachLayerTwiceHoweverManyItKeeps` | **Nothing bounded the readings any more.** `TestARuleReadsALayerNoMoreOftenThanItKeepsSnapshots` now demands the fix's recorded cost, and that an idle pass adds nothing. |

Two new tests skip themselves where io_uring is forbidden, and the report of `make test` does not name them then. Both ran and passed in this review.

## Three tests that had been eased after failures

| Test | Verdict |
|---|---|
| The flood of publishes, and the tests that failed when starved | The flood fills a shard again, also on one core. `TestNamesMoveUnderFireOnOneCore` now runs `NamesUnderFire` with all three nodes on one core, in `make hardship`. It made 110 swaps with no stall. **Still weaker:** `TestTheft` and the tests of moving leaders do not run starved. |
| `TestTheBucketAlwaysHasEveryAcknowledgedDecision` | **Strict on PostgreSQL too.** Its positions do have terms, contrary to the verdict above. It leads in a group's first term and Raft does not, so the count was one short. With a needless lineage planted, both engines fail. |
| `TestAFullCommitReachesEveryReplica` | As strict as the test before it was eased, which tried again too. Under the race detector on busy cores, none of 20 runs needed a second try. **But it passed 3 of 3 with commits of 9 MiB,** of which one lost the lead, and the arbiter's test followed the constant. So `TestAGroupIsLimitedInBytes` now has a fixed bound of 1 MiB. |

## Six testers' scripts that failed after their fixes

Each was run unchanged, and failed. In each case the script was out of date, and the product was right: with only the change below, it passed on real programs.

| Bug | Why its script failed | The change | The project's test |
|---|---|---|---|
| [The rotation guide](bugs/the-rotation-guide-kept-the-old-master-key.md) | It deletes the file's first line, as the old guide said. | It follows today's step 5. | `TestTheRotationGuideNamesTheLineOfTheOldKey` read only the guide and the file. `TestRotatingTheMasterKey` now also demands that only the new key opens each node's keyring. |
| [One broken connection](bugs/one-broken-connection-ended-an-import.md) | The agent refuses a registry on its loopback. | `--import-from` | `TestAnImportOutlastsOneBrokenConnection` demands success, where the script also takes `unavailable`. No test had that reason for a registry's failure, so `TestARegistrysPassingFailureIsNoFinalError` was added. It fails with that rule taken out. |
| [A slow registry](bugs/a-slow-registry-held-up-every-import.md) | The same | The same | `TestASlowRegistryHoldsUpNoOtherImport` is stricter: its registry stalls, and the other import gets less time. |
| [An import's token](bugs/an-imports-token-was-stuck.md) | The agent refuses a local directory. | The same | `TestAnImportBeginsAgainOnceItsPublishHasExpired` demands success at the first repeat, and not the third. It writes the receipt that the script gets by a kill. |
| [Keys that are not replaced](bugs/keys-that-were-not-replaced-went-unreported.md) | It looks for the warning on standard output, but problems go to standard error. | It reads both, and still fails on cb26539d. | `TestStatusWarnsOfKeysThatAreNotReplaced` took any text with "credentials". It now demands exit code 1 and the keys' end, and fails with the warning taken out. |
| [A writer with no volume](bugs/a-salvage-left-a-writer-with-no-volume.md) | `salvage` now refuses to ignore a disk that has more than the log. | The disk is lost first, and it still fails on cb26539d. It passes with `--disk` too. | `TestAnAgentGivesUpAPlaceThatASalvageBroughtBack` is stricter: it is not enough that the salvage names the sandbox. |
## Two tests of kept logs on an overloaded machine

Both failed in one run of CI that shared its machine with other fault tests. The test process stood still for up to 8.7 s at a time.

**`TestProcessesVouchForTheLogsThatTheyHaveKept` was wrong.** Only a group's first epoch vouches, so the test waits until no replica has the gate before it, where it would depose the leader. But it took a replica that still ran in the old group for one that had passed.
In the log, two replicas began group 6, and the third heard of it 100 ms later. It then deposed the leader during the first epoch, and the test read the second. The product had answered "not vouched for", which is the safe answer.
`awaitKeepers` now also wants all replicas in one group. No limit or demand has changed. With 400 ms of delay planted before a replica leaves its group, 1 of 12 runs failed in the same way before, and 0 of 12 after.

**`TestAProcessThatCatchesUpAfterALossVouchesForNothing` is unchanged.** It gave up after a minute of waiting for a claim. By reading, a claim beside running replicas must have been possible for 15 s without a break, and the log has a node going silent every few seconds. That costs time and no data.

A wrong guess was that the pauses had passed for a lapse of the clock. A lapse is a leap against another node's clock, and the log has none.

## A base that still had surplus layers

`TestSalvageTakesEachShardAsFarAsItsLogCanBeRead` failed once, when `fsck` found three missing layers. It deletes the surplus snapshots that it makes to reach every shard, takes a base, and later takes shard 0 back to that base.
Layers that were reclaimed after the base are then missing, as the guide says. With one such snapshot forced, it failed in 3 of 5 runs. It now waits until the surplus is gone before the base, and then passed all 5. Its faults and its demands are unchanged.
## A VM's state in the tests of a rescue

`TestARebootedSandboxIsSavedWithoutItsVMAndUnderAnotherName` and `TestTheAdviceAfterARebootLeavesOutAnUnmappedVMThatIsOutdated` had random bytes for a VM's state, and demanded that the rescue drop them.
[That was the bug](bugs/a-rescue-guessed-from-names.md), since such a file may be data. Their states now begin with QEMU's mark, and their demands are unchanged. `TestARescueDropsNoStateThatMayBeData` has the random bytes.

## A save that only timed out

`TestASaveOnAnotherShardWaitsForTheVerdictOnAReport` first flipped a bit, which a slow machine missed by asking the store instead of the shard. It then removed the object, and could pass on the store's word, on a finding, or on its own timeout.
Now the store fails every read of the object, so no verdict can come and the store vouches for nothing. The save must be refused with `missing_layer`, and the verdict must follow once the store answers. It fails if `ConfirmLosses` leaves out suspects.

## A copy of a disk for a power cut

The write-ahead log's tests copied a disk while its files changed. They now take [one moment of it](tests-that-failed-by-chance.md#a-power-cut-that-took-two-moments).
A second model agreed, by reading, that the test was wrong. Two planted bugs failed the old helper in 60 of 60 and 7 of 40 runs, and the new one in 60 of 60 and 10 of 40.

## A salvage that moved the keyring

`TestRestoringABackupBringsNoRetiredMasterKeyBack` and `TestASalvageMovesTheKeyringOnlyToAMasterKeyThatTheClusterHasUsed` demanded that a salvage move the keyring to the file's last key if a disk had seen that in use.
[That was a bug](bugs/a-backup-brings-a-retired-master-key-back.md#the-first-fix-trusted-the-order-of-the-keys), since the disk may be the older one. Both now demand a refusal there. The first then runs `keys rotate`, as the refusal says, and its demands at the end are unchanged.
The second is now `TestASalvageNeedsTheKeyringUnderTheLastMasterKey`, and has one more case.
`TestARetiredMasterKeyOpensNoRootKeyThatASalvagePutsBack` got the same refusal and rotation, and its demands at the end are unchanged too.

## An unattached VM that shares a drive

`TestAnUnattachedFirecrackerThatSharesADriveIsSavedUnlessItMayBeTheLenders` required a save that [let a wrong socket kill a VM](bugs/a-wrong-socket-killed-an-unattached-vm.md).
Its refusal is now required for both kinds of lender, in `TestAnUnattachedVMThatOnlyReadsAnotherVolumeIsNotTakenForAVolumesOwn`. Its save is `TestAnUnattachedFirecrackerWhoseOnlyDriveIsSharedIsSaved`, which is marked as expected to fail.

## Unit tests that failed on starved cores

[Their causes](tests-that-failed-by-chance.md#unit-tests-on-starved-cores) were in the tests. Those that now run in virtual time have the same steps, numbers and demands. Each test failed with the bug beside it planted.

| Test | Planted bug |
|---|---|
| `TestANewHostIsLearntWhileTheFileOfHostsHangs` | `catchUp` waits for the save. |
| `TestASecondRebuildOfOneReplicaWaitsForTheFirst` | `beginRebuild` ignores `rebuilding`. |
| `TestAWithdrawalStaysUntilItIsOld` | A withdrawal is deleted a millisecond early, or late. |
| `TestTheCacheKeepsTheLatestAndNoMore`, `TestManyReadersOfAFailingStore` | Recent fetches are never dropped. |
| `TestACorruptChunkFailsAlone` | A failed read drops all fetched pages. |
| `TestAbandonedReadingsAreBounded` | Three times as many readings are kept. |
| `TestVerifyReadsEachByteOnceHoweverOftenItIsCutShort`, `TestVerifyStartsAgainWithAnObjectThatChanged`, `TestEveryObjectOfALayerCounts` | `sealReadsFromTheStart`, `readingOutlivesObject`, `latePartUnseen` |
| `TestASpreadLayerIsReadAndListedWhole` | A reading ignores `PartNumber`. |
| `TestAnUnreadableLayerHidesNoDamageInAnother` | `readAll` forgets its readings only after a success. |
| `TestAnAbandonedPinIsRepeatedOnlyIfATryMayHaveActed` | Every abandoned pin is repeated, or none. |
| `TestStalledCallsAreBoundedAndHoldUpNoOthers` | A lane has 513 places. |
| `TestCallsThatMeetOverloadAreNotPassedByNewerOnes` | An overloaded call leaves its lane. |
| `TestCallsThatAreTurnedAwayShareOneBudgetAndAllGetThroughLater` | Each call paces only its own retries. It does not notice if holding back earns 25 times as much. |
| `TestOverloadHoldsUpNoHeartbeatOrFence`, `TestRefusedPinsHoldUpNoRelease` | Heartbeats, or releases, share the lane of pins. |
| `TestAbandonedPinsAreRepeatedOneAtATime` | Their lane is as wide as the others. |
| `TestSlowClusterGetsNoRepeats` | `firstTimeout` is 1 s. |
| `TestRelayedReplyTeachesTheLeader` | A reply's leader is ignored. |
| `TestAReplyOfALowerGroupIsNoneUntilThatHasWrittenToTheBucket` | `believesDeposedGroup` |
| `TestFailedReleaseIsSettled` | A failed release is not repeated. |
| `TestCloseIsBoundedAndKeepsCallersHolds` | `Close` does not report unanswered requests. |

## The torture's list of scratch objects

`torture-7` with seed 93 broke "P4 own keys only" 103 times, and no other rule. Each was the deletion of a key such as `tidemark/probes/RANDOM-1`.
Since 0dcf73fa, a node that starts while one bucket is down compares each other bucket alone, with a probe whose name ends in that bucket's index. The checker did not know that form, and no torture with several buckets had met it.
So the checker was wrong. It now allows one digit after a probe's 26 random letters, and nothing else more.
The same record was then judged again, and had no violation.

## A second reading of the changes since 33d1b561

A model that wrote none of them read the tests' diff up to 485675fc. Its verdicts are **model-labelled**. It found no test that was eased without cause, and none that asserts nothing.
It planted 19 bugs, mostly from [the table of unit tests](#unit-tests-that-failed-on-starved-cores). The tests caught 18, in every run. The 24 tests of that table then passed 30 runs each under the race detector, on three busy cores.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| d45584b0: twelve tests of the SDK run in virtual time | Those that failed were. They counted tries that a slow machine rightly repeats. | As strict: only their set-up has changed. Bugs were planted for nine. They no longer use sockets, which the SDK's other tests do. |
| Among those, `TestCallsThatAreTurnedAwayShareOneBudgetAndAllGetThroughLater` | It was not seen to fail. | **Stricter.** With each call pacing itself, it failed in 20 of 20 runs, and the old one in 2 of 10. Neither notices if holding back earns 25 times as much. |
| d45584b0, ab607232: seven tests of the store run in virtual time | Yes. The fake bucket has no lock, and dates an object anew at each listing. | As strict. Bugs were planted for four. They no longer meet a hedged HEAD by chance. |
| d45584b0: `TestANewHostIsLearntWhileTheFileOfHostsHangs` | Yes. It left a save running in its directory. | As strict, and it catches a `catchUp` that waits. It still gives `catchUp` 2 s of real time. |
| d45584b0: `TestASecondRebuildOfOneReplicaWaitsForTheFirst` | Yes. A new offer is right once the first has failed. | As strict on a machine that runs: the planted bug made all ten offers. One that stands still for 500 ms after the first request proves nothing in that run. |
| 4b6df176: three tests of the cache | Yes. A hedged request is no miss. | As strict. Each caught its planted bug. |
| 28566ba5, 440f0345: a salvage no longer moves the keyring | Yes. With the keys swapped, the case that demanded a move is the one that brings a retired key back. | As strict, by reading. The demands on the keyring at the end are unchanged. |
| a7437a94: the torture's checker knows the probe of one bucket | Yes. `newProbeName` makes such names. | As strict, by reading. It takes one digit where the product allows four, so it can only accuse too much. |
| `TestReadingTheShardsPassesASilentHost`, `TestTheFilesOfAnUnreleasedVersionAreRefused`, `TestCapturesThatAreUnderWayTogetherLeaveTheFloor` | No | Stricter, by reading. |
| `TestQEMUIsCheckpointedAndForked` | No | As strict, by reading. It follows a refusal's new wording. |

**One new test could fail by chance.** `TestACaptureWaitsForTheRoomThatAnotherVMsUploadHas` gave its second command a second to start, and then let the upload end.
With that second cut to under 120 ms, it got `ENOSPC` in 2 of 24 runs. We take that for [the gap that the fix leaves](bugs/a-capture-did-not-wait-for-anothers-upload.md#fix), an upload that ends just before the first refusal. That gap stays open, and has no test of its own.
The second now starts once the capture has begun. The test passed 30 runs of 30 under the race detector, and failed 3 of 3 with the fix taken out. That change has had no second reader.
It still excuses any error that comes after 15 s, so it would miss a capture that waits out its whole limit and then fails.

## A second reading of three changes

A model that wrote none of them found the wait for the second capture, its move into `saveBesideAnUpload`, and the split of the test of an unattached reader as strict as before, with planted bugs.
Two gaps stay. A capture that sleeps for 15 s and then fails passes the test of an upload. No test shows any more that a refused reader can be saved whole afterwards.

## A second reading of the tests of false 404s

Retention now sends a GET first, and a HEAD only after a denial. A model that wrote none of that read the three tests that changed with it. Its verdicts are **model-labelled**.

| Test | Verdict |
|---|---|
| The laggard of `test/doubt_test.go` denies GETs too | As strict. A store that denies only HEADs would no longer delay a reading. |
| `TestOneFalse404FailsNoSquash` | Stricter. It denies up to three requests, and fails unless each was sent. |
| `TestADenialIsBelievedOnlyOnceItIsConfirmed` | **Weaker** for `Verify` and `ReadTails`, which still begin with a HEAD, and no longer met a store that denies only those. The three old cases are back, with a verdict of their own for `ReadAll`. |

## A second reading of the tests of late requests

A model that wrote none of [that change](late-requests.md) read its tests against their originals. Its verdicts are **model-labelled**.

| Tests | Verdict |
|---|---|
| `internal/hosts/alive_test.go`, `test/late_fence_test.go` | Stricter. They go through the shard, with a token and without, and a late try must be refused where it only had to wait. |
| `test/late_rm_test.go`, `test/undeleted_namespace_test.go`, `after_undeletion_test.go` | Stricter. The sleeps that excused a brief delay are gone, and four known bugs are plain failures. The tests of ages went with the ages. |
| `TestANameThatCameBackCanBeSwappedAtOnce`, `TestTheLastReleaseIsServed` | **They demand less, on purpose.** A bare swap just after an undeletion is now refused, and so is 0.3's deletion of a sandbox with an undeleted checkpoint. Both refusals are asserted, and the changelog has the step. |

## A second reading of the tests of forwarded opens

A fork's open now holds the link on its own shard. The tests in `expired_open_test.go`, and `TestARepeatedOpenThatIsRefusedItsBaseFreesNoPlaceInUse`, write the record that 0.3 left, and are otherwise unchanged.
A model that wrote none of that found them as strict, which is **model-labelled**. The samples of format 12 have such a record from the real release.

## A second reading of the tests of the door

A model that wrote none of [that change](one-door.md) read its tests against those that went. Its verdicts are **model-labelled**.

| Tests | Verdict |
|---|---|
| `door_test.go`, the shards' admission, and the flood of bare pins | Stricter. They bound each quiet call's wait, and two known bugs are plain failures. |
| The governors' tests, and `TestEachCallerHasOneShareForAllItsCalls` | They went with their mechanism. A key's calls through the door have no rate any more, on purpose. Its denied calls still do, and that is asserted. |
| `TestInAnOutageFewCallsAreRetriedAndAllGetThroughSoonAfterIt` | Stricter about the end of an outage. **It counts no tries in the first three seconds,** where the old test allowed two for each pin. |
| `mux/backlog_test.go`, `TestCallsThatHangKeepNobodyOut` | **Two checks have no successor:** that the calls which wait on one connection are bounded, and that calls which hang keep nobody out. |

## A second reading of the tests of the VM's record

A model that wrote none of [that change](the-vms-record.md) read its tests against their originals. Its verdicts are **model-labelled**.

| Tests | Verdict |
|---|---|
| Those whose stand-in is now attached | As strict. The wrong socket of an unattached VM is now a plain failure. |
| `TestACheckpointsTokenMakesOneSnapshotThoughItsNameIsOpenedAgain` | Stricter. It names the refusal, also on the bare API. |
| `TestTheOwnersPauseDuringACaptureIsKept` | **It is another test.** The owner now pauses through the agent. A pause at the VMM just before the agent's is still undone, and has gone from the open bugs to the assumptions. |

The audit's `tryOtherDoors` took the calls for many sandboxes for an admin's. It now lists them as a user's, and tries each with hosts, strangers and another's source. A second model found that stricter, which is **model-labelled**.

## Two tests of losses that became assumptions

[The entry](losses-that-no-design-ends.md) has the arguments.

| Test | What became of it |
|---|---|
| `TestATrueReportHoldsUpSavesJustAfterAFalseOne` | It was marked as failing, and asked for what `TestFalseReportsLeaveSavesMostOfTheTime` forbids. `TestNoSaveIsConfirmedAfterATrueReportThatFollowsAFalseOne` checks the time from the report's answer on, with the real readings. |
| `TestACloneOfASilentHostsDiskFencesNobody` | Removed. It was marked as failing, and no design passes both it and the tests of a reboot's fence. |

## The early hold of an open

[It replaced the preview](early-holds.md).

| Test | What became of it |
|---|---|
| `TestAPreviewComesBeforeThePlaceAndShowsNone` | It went with the preview. `TestAnEarlyHoldComesBeforeThePlaceAndOutlastsItsLoss` takes its place. |
| The simulation's previews, in `Sandboxes` | They went too. `LostOpens` has early holds, whose chains the oracle guards. |
| The simulation's check that no hold's ID is issued twice | It knew a restored hold by its token. It now also accepts the one token that `OfEarlyHold` derives from that. |
| The promise check's previews | They ask for an early hold with no ticket. Their answers now count as their tokens' outcomes, which is stricter. |

## Every test that has lost its name since 0.3

At be214747 these were 45. A model that wrote none of the changes matched each to its successor. Its verdicts are **model-labelled**, and rest on reading.

| Tests | Verdict |
|---|---|
| `TestAnEarlyOpenOfTheLastReleaseIsRestored`, `TestWhoHasThePlaceAfterALostOpensReceipt`, `TestSandboxesDuringAnUpgrade`, `TestNothingSkipsTheTrashDuringAnUpgrade`, `TestLosingOneNodeStopsNoShardDuringAnUpgrade`, `TestNoLayerIsSpreadDuringAnUpgrade`, `TestAShardOfTheLastReleaseGetsEachFenceByItself`, `TestNoPlanRemovesTheLastUpgradedVoter`, `TestAPageOfTheLastReleaseDeletesANamedSnapshot`, `TestANewServerFindsTheNodesThoughItsPredecessorLeftNoList` | [Gone with mixed clusters, and with releases before 0.3.](clearing-the-ground.md) |
| `TestAForwardOutlivesARecoveryOfNodesThatNeverWait`, `TestRecoverReleasesAShippedAddWhoseForwardWasLost`, `TestLayersAreAddedAfterAChangeOfLeaderWhileTheBucketIsDown`, `TestLayersAreAddedAfterAChangeOfLeaderWhileAFurtherBucketIsDown`, `TestPinsGoOnAfterAFailoverWithTheBucketDown`, `TestAnOutageKeepsNoBlockBelowTheFloor`, `TestStoreOutageOfOneNodeThatDoesNotWait` | Gone with `wait_for_store = "never"`. |
| `TestARestartWaitsForEveryVoterIfCallersWithNoTicketAreAnsweredEarly` | **It was weaker, and is put back** as `TestADeadVotersEarlyHoldsComeBackWithIt`, which starts on 0.3. It passes. |
| `TestResumesByNameGoOnWhileTheBucketIsDown` | Now `TestResumesByNameNeedNoWriteToTheBucket`, with a ticket. It promises less, as the product does. |
| `TestTheAnswersOfTheLastReleaseOutlastAnUpgrade`, `TestTheREADMEHasJustTheOpenBugs` | Renamed, and as strict. |
| `TestAHostDoesNotProbeWhileEveryCallIsSlow` | Stricter. Both cases are in `TestAHostProbesOnlyForALateCallOnANodeThatServesNoOther`. |
| `TestAnUndeletionAgesAfterAnEarlierOutage`, `TestAnUndeletionKeepsItsAgeUnderANewLeader`, `TestAnUndeletionsAgeIncludesTheWaitForItsRead`, `TestAnUndeletionsAgeIsNeverTooLong`, `TestAPurgeFollowsItsClientsOwnUndeletionAtOnce` | Gone with the ages. `TestSDKsUseTheTrash` deletes at once after an undeletion, in each SDK. |
| `TestAHostThatDiesAfterARefusalIsFencedHoweverSeldomItsCallerRetries` | Gone with the wait that it measured. A fence now has a token. |
| `TestACallerThatIsAloneIsNeverSlowed`, `TestRefusedCallsDoNotKeepACallerSlowed`, `TestTheGovernorSlowsOnlyAHeavyCallerThatDelaysALightOne`, `TestTheGovernorSparesACallerWithinItsShare` | Gone with the governors. `TestAFloodDelaysNoOtherShardTenantOrCaller` has their aim. |
| `TestANodeWithFreeCoresTurnsNobodyAway`, `TestASteadyLoadNeverWaits`, `TestAHealthyBurstIsNotRefused`, `TestABurstGetsMoreRoomThanALastingCrowd` | As strict, in `TestANodeWithAFreeCoreHasNobodyWait` and `TestABurstLeavesTheCoreNeitherIdleNorSwamped`. |
| `TestWhomACongestedNodeTurnsAway`, `TestABacklogGetsFewPlacesOnlyOnACongestedNode`, `TestPublishesTakeNoRoomFromPins`, `TestTheCallsOfANodeAreNotPaced` | The places are gone. The new tests bound the waits of heartbeats, fences, begun lives and new calls. A call that a node relays may now wait too, on purpose. |
| `TestABacklogIsBounded`, `TestEveryCallInABacklogIsAnswered`, `TestCallsThatHangKeepNobodyOut`, `TestABurstThatGetsNoAnswersIsRefused` | `TestCallsThatHangAreBoundedAndKeepNobodyOut` has since closed the gap that the last reading found. It allows 20,000 calls that hang, where the last of these allowed some hundreds. |
| `TestCallsThatAreTurnedAwayShareOneBudgetAndAllGetThroughLater` | Gone with the SDK's budget. |

The same reading covered these.

| Change | Verdict |
|---|---|
| Two scripts of late or plain resumes became the tests in `test/never_waited_test.go` | As strict. They also show that the layer goes once an operator has vouched. |
| The script of a shard with no base stops all nodes for its upgrade | As strict. It still withholds the base, and requires that one was tried. |
| The script of a false `snapshot_undeleted` gives the count, and that of a swap after an undeletion begins the swap | **They demand less, on purpose,** as the changelog says. The second also asserts the refusal. |
| The audit's recoveries | Stricter, with no excuse for a lost hold or release. `TestRecoveryElsewhere` no longer notices if nobody has run `recover`. |
| `tryManySandboxes`, in `TestTrespass` | It only adds. Each caller gets an exact answer from every node, and the sandbox must outlive the refused deletions. |

## Increments

A head is now continued by [increments](increments.md), so a test that puts back only the head's file no longer takes the log back.

| Test | Change |
|---|---|
| `TestAHeadThatLacksOnlyTheLastPublishDoesNotReplaceTheLastDisk`, `TestALogThatIsBehindAnotherBucketsRecordIsNotTakenForWhole`, `TestAnOldHeadDoesNotReplaceTheLastDisk`, `TestASalvageOfDisksGivesUpNoLastSnapshotThatABackupHas`, `TestASalvageTakesNoLogForWholeThatIsBehindItsOwnDisk`, and the users of `localtest.KeepHead` | The rollback puts back the increments of that moment too. Their checks are unchanged. |
| `TestAShardThatCannotWriteItsHeadStopsNoOtherShardsSaves` | The store refuses that shard's increments too. |
| `TestAShardWhoseHeadIsGoneSoonStopsAnswering` | It allowed answers for 2 s. `TestNothingIsAnsweredOnceTheHeadIsDeletedOrRolledBack` allows none, and `TestAShardThatCannotWriteItsHeadSoonStopsAnswering` has its case of a head that hangs. |
| `TestARecoveryPausesWhateverFollows` | The last write that the bucket takes is the claim's head again, and not the end mark before it. |
| `TestACopyRunsBesideTheOriginal` | It counts the heads that the copy tries to write, and had come to count their end marks too. It still needs both heads. |
| The torture's rule `P4 own keys only` | It allows the DELETE of this repository's increments, by their exact form, unless a copy of the cluster sends it. |
| `TestADeleteIsDatedFromBeforeTheLastOwnershipRecord` | An increment does not count as a record, which keeps it as strict. |

## Generations that forks share

| Test | What became of it |
|---|---|
| `TestAFoldedGenerationThatComesBackHidesNothing` | It saves its generation by hard links, and now makes those after the overlay is opened. A generation with links at the open counts as [shared](forks-on-the-host.md), and is not folded. Its checks are the same. |
## One budget of retries

| Test | Why it changed |
|---|---|
| `TestRefusedPinsHoldUpNoRelease`, `TestCallsThatMeetOverloadAreNotPassedByNewerOnes`, `TestOverloadHoldsUpNoHeartbeatOrFence` | Each waited for three tries of every call before it began, which [the budget](lateness.md) no longer allows. They now wait until the lane is full and has retried for some seconds. What they assert is the same. |
| `TestAHostSeldomProbesAClusterThatStaysSlow`, `TestOverloadedCallsShareOneBudgetOfRetries` | Their limits are lower. |

## Writes that wait for the store

A write to part of an uncached block now [goes on after a second](an-hour-without-the-bucket.md#small-writes). These tests need one that waits, as it still does once its file has many such blocks.

| Test | What became of it |
|---|---|
| `TestWaitingRequestsDelayNoOtherVolume`, `TestWaitingWritesOnAFullDiskDelayNoOtherVolume`, `TestAWriteThatWaitsIsNoFailure`, `TestAServerThatWaitsToSyncAFileCanBeKilled` | Their agents get `--partial-write-wait=1h`. Nothing else has changed. |

## Two open bugs of the agent

| Test | What became of it |
|---|---|
| `TestVMsThatReadEachOthersVolumesAreSuspended` | It was marked as failing, and suspended one VM while the other ran on with its drive. That is refused on purpose. `TestVMsThatReadEachOthersVolumesAreSuspendedTogether` requires that refusal, suspends both at once, and resumes both. |
| `TestStatusNamesAHostAtRiskThroughItsAgentsRestart` | It is a plain test now, and watches for 12 s in place of 3, so that it covers the end of the inherited list. |

## Relatives share memory

| Test | What became of it |
|---|---|
| `TestRelativesDecodeAChunkOnce` | It went with `DecodeShared`. Relatives now [push a page once](relatives-share-memory.md), which `TestOneRelativeClaimsAPageOfTheirBase` covers. |
| `TestManyFaultsInARegionHaveAllOfItPushed` | It touches the same chunks downwards. A busy host now [pushes ahead of a run](runs/rollout-with-peers.md#where-two-agents-cpu-went) in place of its region, so the test depended on the machine's load. |
| `TestAStrainedHostStopsGuessesThatGoUnused` | Its case of busy cores allows three quarters of the file, where it allowed a fifth, because [that rule was a regression](guesses-must-pay.md#busy-cores-are-not-a-full-link). `TestBusyCoresCostARandomReaderOfMostChunksFewRequests` bounds the other side. |

## Holds on links in the salvage's checker

`lab/sim/check_salvage.go` counted every hold on a link as broken, and had never met one. It now requires such a hold to last, unless its chain or its head's seal is lost. That is its rule for a child on another shard.

## A second reading of the redesigns' tests

A model that wrote none of them read these diffs. Its verdicts are **model-labelled**, and it planted no bug in them.

| Change | Verdict |
|---|---|
| The early hold, the budget of retries, the rollbacks of heads with their increments, shared generations, the two open bugs of the agent, and the respite's test | As strict, or stricter. |
| The writes that wait for the store | As strict, by their author's description. They now cover a setting that is not the default. |
| The torture's checker allows the deletion of increments | As strict. It takes one exact form of key, and still accuses a copy. |
| The torture's copy counts only its writes of heads | **A little weaker.** It leaves out increments too, where only end marks needed that. |
| The simulation's salvage checker reads a hold's head | Right. It also no longer requires a hold on a link to outlast the loss of its head's seal, as for a child on another shard. That is a new excuse, for a new kind of hold. |
| The case of busy cores in `TestAStrainedHostStopsGuessesThatGoUnused` | **Weaker, on purpose.** The rule that it tested has changed. |

## The last changes since be214747

A model that wrote none of them read these up to d8063ede. Its verdicts are **model-labelled**, and it ran nothing for them.

| Change | Verdict |
|---|---|
| `TestTheRouteOfABatchableCallAddsNoStep` | **A little weaker.** It exempts two more routes. Their reasons hold today, but a check that is added to either would go unnoticed. |
| `TestATokenThatNamesAShard` | As strict. It pins layers, since such a token now routes a snapshot's pin. `hot_snapshot_test.go` has that pin's mismatch. |
| `TestRelativesDecodeAChunkOnce` | Gone with its mechanism. **Its successor checks less:** who claims a page, and not the bytes that eight relatives fetch. |
| `TestManyFaultsInARegionHaveAllOfItPushed` | The same assertions. It no longer covers faults that go upwards. |
| `TestInsight/Metrics`, `TestARecoveryPausesWhateverFollows` | As strict. Only their set-ups have changed. |
| The two that replace `TestAShardWhoseHeadIsGoneSoonStopsAnswering`, which is younger than be214747 | Stricter for a head that is gone or old. **A little weaker** for writes that hang: 2.1 s in place of 2 s, and the head is no longer gone as well. |
| The tests of chairs, committees and comparisons, and `unchecked_sums_test.go` | Stricter. They add five cases, and lose no assertion. |
| The promise check allows deletions under `/next/` | Needed, and as loose as for `/log/`. Unlike the torture's rule, it takes any key with that folder. A head is still forbidden. |
| It ignores deletions in a mirror before the promotion | No older configuration is affected. It ignores those of `mirror promote` too, so only the final read-back would show a wrong one. |
| It treats `FenceHost` as it does `FenceHosts` | Stricter. A refused fence no longer excuses a lost hold. The clause about a fence that waits matches no message in the product's source. |
| Seals, for a layer that only a copy has (I15) | No new way was found. Each bucket of a seal still gets a beacon that a majority must find, and all its chairs must agree. |
| Seals, for a checksum that no probe vouches for | Each path has a probe or fails. **But a busy node now takes its chair's probe for its own.** If the nodes reach one bucket through different gateways, and only the node's stops checking, wrong bytes could be sealed until that node next probes. At be214747 it probed for each batch. The new test gives all nodes one address. [That has since been fixed](the-committees-chair.md#several-chairs), with a test. |

## A copy that saw its original's increments

`TestACopyRunsBesideTheOriginal` failed once in CI, with no violation: the copy had tried to write one of its two records, and the test demands both. It shows the copy old records, so that only its failed writes can stop it.
By reading, increments had spoilt that in two ways. The copy could list the original's later ones, and then gave up with no write. Or its end mark met one, and that write was not counted. The run's logs were not kept, so neither is shown.
The stale view now hides increments too, and feigns success for end marks. The assertions are unchanged.
A first version counted a refused end mark as a try. A reader (a model) found that weaker, since the head's condition then went untested, and proposed the feigned success.

A further model, which wrote none of this, has read 35121ff1. Its verdict is **model-labelled: as strict** as before increments.

- The test counts the distinct heads that the copy tries to write, as it did at first, and no end mark.
- A feigned end mark removes one of the copy's obstacles and adds none. So only the head's real condition stops it, and any DELETE of the copy is still a violation.
- The feigned success would also cover an increment of the copy's. But that needs a head of the copy's own epoch (N1), so the condition would have failed to hold already.
- Two of its three runs show a stale view. In the third the copy meets real increments and real end marks, and may give up with no write of a head. `TestACopyRunsBesideTheOriginal` fixes its seed, and so is never that run.
- One way to fail by chance was left: the fault ended 4 s after any one shard had given up, whether or not the other had tried. It now waits up to 20 s for all of them. That was found by reading.

## Seven tests that had become weaker

| Test | Now |
|---|---|
| Busy cores in `TestAStrainedHostStopsGuessesThatGoUnused` | **It stays as it is,** since its old bound was the rule that lost. `TestBusyCoresAllowNoGuessesThatNoMissHasEarned` adds the part of that bound which is still promised. |
| `TestTheRouteOfABatchableCallAddsNoStep` | Each of the five exempt routes has a checksum of its code, so a change to any fails until somebody has looked. |
| The successor of `TestRelativesDecodeAChunkOnce` | `TestRelativesFetchAChunkOnce` counts the bytes that eight relatives fetch. |
| `TestManyFaultsInARegionHaveAllOfItPushed` | `TestFaultsThatGoUpwardsHaveWhatFollowsPushed` covers the other direction, with what both a busy and an idle host must do. |
| `TestAShardThatCannotWriteItsHeadSoonStopsAnswering` | It has the case of a head that is gone as well, with its old 2 s. |
| The salvage checker's excuse for a hold on a link | The excuse stays, since no link can pin an open layer (I3). But a hold that it excuses must now have ended once the loss is accepted. |
| `TestRecoveryElsewhere` | It fails unless some shard has begun a new group. A restart of a majority would pass that too. |

## The changes since 35121ff1

No test has lost its name. A model that wrote none of these changes read them. Its verdicts are **model-labelled**, and it planted no bug.

| Change | Verdict |
|---|---|
| `TestDamageAtTheFirstSiteNeverReachesAMirror` stops its mirror before the last drills | The same assertions. Those drills no longer run beside a mirror, as the promise check's still does. |
| The peers' tests and `load_permits.py` use the hosts' own framing | As strict. Every case is kept, with a status for each refusal, and a caller of another protocol is new. |
| `TestManyReadersOfAFailingStore` counts pages by windows | As strict. An empty window counts as a leaked page. |
| Retention's counts of what it lists, and the rights of a rollback | Stricter |
| The rest of the changed lines that have a number or an assertion | They follow renamings and new arguments. They were only skimmed. |

The tests that [keep their leaders](tests-that-failed-by-chance.md#a-freeze-that-caused-an-election), the copy's longer wait and the seven above are that model's own. A second model read those and the volumes' harness, and found them as strict.

| Later change | Verdict |
|---|---|
| The volumes' harness refuses every step from the beginning of a death | As strict, and closer to a kill. |
| Retention's planted bugs were moved to its new code | One was read, and plants the same mistake. None was run. |
| A killed Manager [notes no release](tests-that-failed-by-chance.md#a-dead-managers-note) | The third model read it; see below. |

A third model, which wrote none of them, read the same and the last changes. Its verdicts are **model-labelled** too, and it ran none of these tests.

| Change | Verdict |
|---|---|
| `steady_leaders` | **As strict in what the tests assert, and narrower in what they meet.** No assertion has changed, and the product refuses the setting. It also lengthens the timeouts of quorums, disks and commits, and ends shedding. These tests now meet an election in their outage only if a leader dies. That had been an accident, and the promise check's `tickets` and `wakes` have no such setting. |
| The torture's copy waits for all its shards | As strict. The loop only ends later, by at most 20 s, and goes on trying to delete meanwhile. The limit of the fault and both of its checks are the same. |
| The seven above | Stricter. Each adds a test, a case or a condition, and none is lost. A route's checksum covers only its own body, so a check in a function that it calls would go unnoticed. |
| A simulated death in the volumes' harness | As strict. Every step fails from the death on, as after a kill. Before, a dead process could still take steps while its journal closed. |
| `TestAPassListsOnlyWhatHasChanged` | As strict. Its counts are exact and lower, it still requires the same 200 survivors, and it now runs the real workers. |
| `TestAbandonedReadingsAreBounded` | As strict. It has nine tries as before, at about the same share of the larger bound. |
| A killed Manager notes no release | As strict. The flag is set only with the simulated death, so every note before that is kept. It is a test's switch in the product's code. |
| The rival in `TestSettingOneLimitOfAQuotaUndoesNoOther` | As strict. It makes the very call that the command makes, and the overtaken command and the assertions are the same. |
| The mirror's check waits up to 30 s for the first checkpoints | Stricter. It only gives the mirror more that it must have. |
