# Tests that failed by chance

The whole suite failed in two of four runs at 1eaaa134. These tests were the cause. No limit, timing, workload or seed of theirs has changed.

**`TestAttach/Faults`** shared its cluster with `TestAttach/Corrupt`, whose damaged layer can raise an alarm that pauses deletion. `Corrupt` now has its own cluster. The failure was not reproduced.

**`TestACopyRunsBesideTheOriginal`** said "the copy had no reason to delete" in 1 of 61 runs. It made DELETEs fail and waited for any condemned layer, but the DELETE of that layer may have succeeded just before.
It now waits for a layer that is condemned later. That cause was found by reading, and was not reproduced.

**`TestAForcedStartCanBeginFromARemovedReplicaAlone`** failed 15 times in 180 runs, twelve at a time on four cores. The first guess was that the joiner stopped before it had learnt of the removal. That was wrong.
The logs show that it knew. But a node asks once for a removed one and then forgets it, and the removed node had never heard of the joiner. So the two never met if the joiner's one request came first.
The removed node now starts first, and 180 runs of 180 passed. The neighbouring tests also start a node that both know, so they do not have this race.

**`TestPublishesThatWaitForTheStoreLeaveRoomForPins`** has [an entry of its own](pacing-calls-to-the-store.md).

**`TestTheft`** can run out of time on a busy machine. The first guess was the 3,276 large holds of `holdsWithoutEnd`, but they took 9 s of one run's 86 s, and `builtInQuotas` took 70 s.
That sets 10,000 names, 64 at a time, and each takes two calls and a write to the bucket. It has not been profiled or fixed.

**`TestTheft`, `TestPublishesThatWaitForTheStoreLeaveRoomForPins` and `TestAnOperatorResumesDeletionWhileLeadersKeepMoving`** fail when their nodes are starved. The race step at e30f069d ran at a load of 110 to 180, beside other work, and the first and third failed there.
Answers that wait for the bucket made both slower: each of the thief's 10,000 names now waits for up to four writes, and a publish must be shipped before its leader is frozen again.
[Pacing](pacing-calls-to-the-store.md) helps the second, but does not cure it. The three, and `TestDeletionResumesAfterACrashWhileLeadersKeepMoving`, now run after the other tests, unchanged and still under the race detector.
That is a change of the suite's order, and no fix of the product, which still serves badly on a starved machine.

**`TestCertificatesRenewWithoutARestart`** showed a data race once. Two relayed calls shared one error, and `connect.Error.Meta` makes its map at the first call. Our errors now have that map from the start.

**`TestLossOfAMajority`** requires a layer that the recovery may forget. Late snapshots used to give it some, but those must now all survive, so it depended on an upload being under way at the crash.
It failed once for want of one, with no violation. The fault now leaves an unpublished layer just before the crash. The test and its checker are unchanged.
The first version of that hung in one run of three. One call in eight is repeated late, and stopping the users waited for that repeat while all nodes were dead.

**`TestHostsAndUsers/NamesUnderFire`** once made fewer than 16 moves of a name in a minute, at 97fc0615 and a load of over 200. Each move now waits for several writes to the bucket. Starvation is the guess, and a stall is not ruled out.
The race step itself kept over 200 threads waiting for 32 cores, so it now runs fewer packages and tests at once. The test is unchanged.

**`TestTrash`** showed a data race once. `MakeRoom` read the results of a decision for which it had stopped waiting. It now returns the error first.

**`TestProcessesVouchForTheLogsThatTheyHaveKept`** failed on a machine where nodes stood still for seconds. Its log shows a claim that found no leader in time. A second claim must not vouch (G11), so the test now demands that, and repeats the event.
It also ships before each event, which G11 needs and it had only hoped for. And a replica that got in by a quorum confirmation did not learn the group's verdict; it now does.

**`TestANodeTakesOnlySomeRebuildsAtATime`** slept to let the logs be cut, and a log that is not cut needs no rebuild. It now also waits for that. This was found by reading, and no log of its failure was kept.

**`TestConformance/3nodes`** waited for balance only once, so any later election could move a leader under a later case. It now waits before each. That too is a guess from reading, and a pause of over 3 s within a case still fails it.

## Later failures, and their causes

| Test | Cause | Change |
|---|---|---|
| `TestAudit` | A new shard's carried time ran ahead by its wait to join. A release was then dated after the next push, so `prune` kept one snapshot too many. | The product subtracts that wait. The cause was read from the record and the code, and has a unit test. |
| `TestStoredDataOpens` | A closed cluster's directory was still locked. The likely holder is another test's child, between its fork and its exec. | A cluster unlocks before it closes. |
| The same, in the next run | The closed cluster's port was still reserved in the same way, which a unit test now shows. The first fix had missed that sockets are shared too. | A cluster waits up to 3 s for a port that it must have. |
| `TestACopyOfACatalogThatDoesNotWaitDeletesNothing` | `gc resume` read the pause's version before the shard had noticed its unclean stop. | The SDK reads it only after a first try. |
| `TestAHostRenewsOnProofUnlessItIsRevoked` | Nodes now keep their list of hosts, so the node sometimes knew what the test means it not to know. | The test deletes that list. |
| `TestSavingLostStoresUndoesNoZeroing` | It killed the server until a kill happened to lose a writeback. Only 4 of 18 kills made one fail, and it once ran out of time. | The kernel now kills the server inside its next write. In the eight tests that need such a loss, 11 of 11 kills made one. |
| `TestAnIdleHostIsServedAfterAllNodesRestartWithoutShardZero` | Shard 0 could be stopped before the next leader of shard 1 had asked for new holders. That was found by reading. | The test waits until each node has noted the holder. |
| `TestAnUpgradedClusterSurvivesTheLossOfAllItsDisks` | An upload's hold was released just before the loss, by a holder with no ticket. The recovery brought it back, and its layer stayed. | That release is durable. |
| `TestFiles/NoRoom` | Each core has its own scratch file, and on 17 cores none reached the test's limit. | The push gets two cores. |
| `TestFrozenNodeIsLeft` | The pin succeeded without ever reaching the frozen node. By reading, an earlier probe had met the freeze, and kept the one turn that plain calls have while a trunk is dialled. | The node freezes as the pin arrives. |
| `TestTheSmallestNodeSaysHowCrowdedAShardIs` | It filled memory with one commit of 9 MiB. Under the race detector on a busy machine, writing that took over a second, and each try lost the lead. | It writes the same rows in commits of 256 KiB. **That avoids an open gap:** a group is not limited in bytes, so some 230 publishes with the largest labels could make such a commit. |
| `TestAPublishOutlastsAStoreThatLags` | The store stopped lagging after four HEADs. By reading, hedged ones used those up before any listing. | It lags until it has been listed too. |
| `TestVolumes/AMergeThatWasTakenAwayStopsNoCheckpoint` | The layer stayed. By reading, its hold was released just after the seal, and the merge rightly took another. | The test releases that one too. |
| `TestSandboxes`, a crash after the open | A journal that had been closed was still locked, like the directory above. | A journal unlocks its file before it closes it. |

Starvation caused most of the earlier timeouts. An idle cluster of three nodes takes 1.4 cores under the race detector, mostly in wake-ups, and `GOMAXPROCS=2` saves only a fifth of that.
So a test now starts its cluster only once a quarter of the cores are idle. In the first whole run with that rule, no test timed out, although other work shared the machine.

## A failover at the limit on holds

`TestTheft/holds_without_end` failed once on eight overloaded cores, where it does not run in CI. Its shard changed leaders in the last second of the flood. A new leader admits a 64th of the limit before it first counts,
so we infer that the host was a few holds over, and one release made no room. That slack is deliberate. We changed neither the product nor the test.

## A log that did not begin at 1

On the same cores, at a load of 350, `TestTheBucketAlwaysHasEveryAcknowledgedDecision` found a shard in its fourth lineage at its first look. The start of the nodes' logs was not kept.
A founder that loses the lead uses a lineage up, so we infer that three did. The test now reads each lineage before its load and faults, and still allows no change after that.

## A crash of the race detector

`internal/store` once died under `-race` with a dump of registers. In a `synctest` bubble, Go 1.26.8 runs a timer that is already due on its caller's thread, with the one race context that all the bubble's timers share.
A test with only eight goroutines that call `time.AfterFunc(-1, …)` died in one run of three, with the same constants in its registers. So we infer that this was the cause.
`gather` and `clock.Sleep` now set no such timer. We then ran the tests that use bubbles with a runtime that prints each timer that fires as it is set, and there was none.
That does not show a channel's timer that is due when it is first read, which may do the same harm.

## A hasty caller's "no room"

`TestTrash/ItYieldsToAQuota` got `quota_exceeded` once in CI, although its trash had yielded. Just before, it makes a request with a deadline of 200 ms.
If that deadline passes while the shards are asked for room, the silence counts as a no, which the shard remembers for a second. Shard 0 may also fail to note that room is coming. We inferred that by reading.
The question now has its own time limit, and outlives its caller. The test is unchanged.

## A power cut that took two moments

`TestEverySavedByteOutlastsAPowerCut` failed once in CI, with a stream "doubted after a mere power cut". On three busy cores it failed in 14 of 603 runs, each time with "the write-ahead log has lost its end".

The test was wrong. It pauses writes and copies the disk file by file, while the log may be retiring a full file. The log clears its note of the last batch and then renames the file.
The copy had the note from before the first step and the file from after the second. No power cut leaves that, and the log rightly took it for an old copy.

The test now reads the disk until two readings are equal, so it has one moment, which may lie between any two steps. Its seed, rounds and demands are unchanged, and it passed 816 runs of 816 on the same cores.
With the note cleared after the rename, as a planted bug, it failed in 12 of 131 runs. Waiting for the retirement would have been simpler, but could not have found that bug.

## Unit tests on starved cores

We ran the unit tests under the race detector, 8 to 30 processes at a time on six cores, with `GOMAXPROCS` at 2, 8 and 32. Most processes were also stopped at random for up to 0.4 to 1.5 s.
Running each test alone, up to 200 times in one process, found more than running whole packages did. In each case the test was wrong, and the product is unchanged.

| Test | Cause | Change |
|---|---|---|
| `TestANewHostIsLearntWhileTheFileOfHostsHangs` | The save that it leaves behind could open its file just as the directory was removed, and so make it again. That took 53 of 6,000 runs, with no pause. | It lets the save end first. None of 6,000 runs failed. |
| `TestAWithdrawalStaysUntilItIsOld` | The fake bucket dates an object anew at each listing, and the test needed two listings in one millisecond. It failed in 120 of 2,000 runs, with no pause. | It runs in virtual time. None of 2,000 runs failed. |
| `TestAbandonedReadingsAreBounded` | A HEAD that takes 50 ms is repeated, and the loser outlives its call. It read the fake bucket's map while the test added a layer, which is a data race. | It runs in virtual time, like the five other tests that change that bucket between calls. |
| `TestAnAbandonedPinIsRepeatedOnlyIfATryMayHaveActed` | Its deadline could pass while a try was under way. That try may have acted, so the SDK rightly repeated it. | It runs in virtual time, on pipes. |
| `TestStalledCallsAreBoundedAndHoldUpNoOthers`, `TestCallsThatMeetOverloadAreNotPassedByNewerOnes` | By reading, slow tries were cut short and gave their places in the lane to others. The tests counted those as too many. | The same. So do nine more tests of the SDK that count tries or have short deadlines, and were not seen to fail. |
| `TestTheCacheKeepsTheLatestAndNoMore` | It counted a hedged request as a miss. With hedging made immediate, it failed in 8 of 10 runs. | It turns hedging off, like other tests that count requests. |
| `TestACorruptChunkFailsAlone` | By reading, a request of the failed read was counted late. With hedging made immediate, it also had a data race. | It turns hedging off, and waits until the cache is idle before it counts. |
| `TestManyReadersOfAFailingStore` | Only with hedging made immediate, it had a data race. By reading, a request outlived the opening. | It waits until the cache is idle before it breaks the store. |
| `TestASecondRebuildOfOneReplicaWaitsForTheFirst` | The first offer timed out while the process stood still. The test took the next one for a second at once. | It asks again only within `rebuildRetry` of the first request. |

`TestTheNodeHangsUpOnAClientThatDoesNotRead` and `TestASlowReaderStallsNoBatch` are unchanged. They need about 5 and 1.5 s of CPU, and exceeded their limit of 20 s only with nearly 40 processes on the six cores.

**`TestKeepLastReclaimsTheFormerChainOfASandbox` is unchanged, and its failure is not explained.** It failed in five runs while seven copies of `lab/bench` shared the six cores, and passed in three under less load.
Each failed run missed thousands of requests, had no violation, and left some garbage unreclaimed. A publish that timed out may have kept a layer that the benchmark took for garbage, but that is only a guess.

## A freeze that caused an election

`TestAHolderWithATicketGetsItsLostGrantsBack` once waited for ever in `AddLayers`, and its nodes had stood still for 0.3 to 0.5 s. The first guess was an overloaded machine. That was wrong: the test itself freezes
all nodes for that long, to copy their disks, and does so while the store refuses their heads. A follower that wakes first may stand. The new leader has no block of IDs, and rightly adds no layer until it can write (I14).

With the nodes also stopped at random for 0.3 to 0.9 s, on a busy machine, it hung in that line in 3 runs of 6.

| Option | |
|---|---|
| Copy the disks before the store refuses | The head may then move on, so that the disks are too old, which is another test. |
| Begin again after an election | It would hide an election that has another cause, and a later stall still hangs the test. |
| **Let leaders be silent for 10 s** | `steady_leaders`, in `[testing]`. A first election, a handover and a killed leader's replacement are as quick as ever. |

It then passed 6 runs of 6 under the same stops. All tests that lose answers through `startDoubting` or `loseDisks` have the setting, and three more that call in such an outage.
The fleets of `internal/agent` and the floods do not, since elections are part of what they test.

## A scheduler's failure that is not explained

`TestASchedulerThatIsKilledNeverResumesAnOlderState` failed once in CI, after about 80 s, which is a plausible time for a run that passes. Its own words were cut from the output, and only the end of one node's log was kept. **The cause was not found, and the test is unchanged.**

| Guess | What was tried | Result |
|---|---|---|
| Stalls and elections | 10 runs or more under the race detector, with processes stopped at random for up to 0.9 s | All passed. |
| An agent that starts before the last has died | Four runs with restarts after at most 50 ms, for five minutes | None failed, and none had ended. |
| A sweep that refuses a deposed volume | 24 runs with far more kills, and a patience of 0.7 s | All passed. |
| A kill while the test has a file open | One kill before the write, and one after | Both passed. |
| A rare data race | 14 more runs under the race detector, on later code | All passed. |

A data race, a traceback and a failed `fsck` would all fit that time, and a wrong state is not ruled out. `.ci/run` now ends by repeating what each failed test said.

## What a busy machine showed

- `TestKeepingTheStateUndoesNoWrite` failed for [a real bug](bugs/a-failed-checkpoint-without-the-vm-removed-its-state.md#a-read-beside-the-copy).
- `TestHostsAndUsers/NamesUnderFire` failed four times, and the first guess was the new leases. That was wrong: other work kept the disk busy, so each write to the store took up to a second. On a tmpfs, beside the same work, it passed.

`test/sdk` runs one test at a time, and took 700 s in CI. It now starts with the audit and the torture, and not after them. The three demos run side by side, which took 131 s on a busy machine. Neither gain was timed in a whole run.

## A dead Manager's note

`TestAGrantOutlivesAnOpenThatDiesAtAnyChangeToTheDisk` failed in 2 of 10 runs under the race detector on a busy machine. Its killed Manager runs on in the test's process, and notes the release that it can no longer send.
The test removed that note. By reading, the note could come later, and the next Manager then rightly refused the hold. A Manager that a test has killed now notes no release. The test then passed 54 runs of 54, with its assertions unchanged.

## A rival that took a second to start

`TestSettingOneLimitOfAQuotaUndoesNoOther` holds one command's request back while a second command runs. Under the race detector on a busy machine, the first then got `token_expired`. The SDK repeats only a refusal that comes within a second,
so we infer that the rival took longer. The rival is now a call of the SDK. The command that is overtaken, and the assertions, are the same. [A second reader](replaced-tests.md#the-changes-since-35121ff1) found it as strict.
