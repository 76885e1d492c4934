# Mutants

A test that cannot fail proves nothing. `make mutants` plants each bug below in the real code, one at a time, and requires the named test to fail for it. It took 14 minutes on 32 shared cores, with twelve at a time; the target runs four at a time.

- The bugs are small search-and-replace edits in `lab/mutants/testdata`, applied through `go test -overlay`. None is in the source, so none can reach a release.
- A mutant that does not build, panics or times out is not caught. Each test is also run with nothing planted, and must pass.
- `sim.TestSchedules` runs here with 2,000 seeds, fewer than `make test` gives it. Other families get 10,000, because some of their mutants show in only one or two of a thousand. The table names the first seed that fails. The seeds move whenever the code or the simulation changes.
- The failure named is the first symptom, which need not be the model's. "Alarm raised" means that the product's own `fsck` or reconciler objected first.
- `make test` checks that every edit still applies, and that each variant of the core, link and join [models](../../lab/model/README.md) has a mutant. If you rewrite a line that a mutant names, plant the same bug in the new line.

The tables below are from f1557bc, where all 362 were caught.

Later fixes left nine of them uncaught, or failing in another way. Each was then caught again, in a run by itself:

| Mutant | What had changed | What was done |
|---|---|---|
| `publishNotRepeated` | The test died only after the token's receipt was written, so it did not need the repeat. | The test now also dies before the link and before the receipt. |
| `acceptsAnotherHistorys` | Only one seed in thousands had shown it, and the seeds have moved. | It has a test of its own in `internal/collector`. |
| `acceptsUnseen`, `deniesUncovered` | The simulation shows the first in few seeds, and the second in none of 10,000. | They name the tests that check those rules directly. |
| `flipTakenForTear` | A missing `last-sync` now raises the same doubt. | It names the test in which that file is intact. |
| `grantsUnchecked` | A shard also answers nothing until it has written its record, and claims no block until it has read it. | It removes all three protections. |
| `takeoverLeavesUnchecked` | A shard's first write no longer waits for the other shards, so the planted delay did no harm. | It now ignores the takeover of a missing record. |
| `freezeAfterCont` | A capture now notices the `cont` that the mutant sent. | It freezes the disk after the capture's own `cont`. |
| `comparedWithMappedFile` | It used an import that has gone. | It needs none. |

To run one: `go test ./lab/mutants -v -plant -run Mutants/planted/noRecheck`.

<!-- make mutants writes the rest -->

## The core model's variants

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `epochOnlyCommit` | A commit's guard is only the epoch | `raft.TestConformance` | WrongGuardHasNoEffect |
| `expireByWindow` | A token's record goes with its hold or snapshot, horizon or not | `sim.TestSchedules` | seed 1: executed twice |
| `sealBeforeLookup` | Publish checks its head before it looks up the token | `sim.TestSchedules` | seed 1: one token, two results |
| `noRecheck` | Condemning trusts the mark | `sim.TestSchedules` | seed 4: protected layer condemned |
| `uncondemn` | A pin brings a condemned layer back | `sim.TestSchedules` | seed 30: alarm raised |
| `parentEarly` | A parent is deleted once its children are condemned | `sim.TestSchedules` | seed 1: not leaves first |
| `noHorizon` | A token with no record is new, however old | `sim.TestSchedules` | seed 1: one token, two results |
| `refusalsUnrecorded` | Refusals leave no record | `sim.TestSchedules` | seed 3: one token, two results |
| `sealBlind` | Sealing does not look at the row again after asking the store | `sim.TestSchedules` | seed 37: leak |
| `sealUnchecked` | Sealing ignores what the store said | `sim.TestSchedules` | seed 6: protected bytes missing |
| `adoptOutsideArbiter` | The reconciler alone decides that an unsealed object is a stray | `sim.TestSchedules` | seed 1: protected layer condemned |
| `strayCountsAsChild` | An adopted stray keeps its old parent | `sim.TestSchedules` | seed 1: alarm raised |
| `noReconciler` | Strays are never adopted | `sim.TestSchedules` | seed 1: leak |
| `fenceDoesNotRefuse` | A fence releases holds, and still grants new ones | `sim.TestSchedules` | seed 2: grant after FenceHost replied |

## The link model's variants

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `forwardExpiresAlone` | A forward's record expires without asking the other shard | `sim.TestSchedules` | seed 32: one token, two results |
| `releaseWithoutTombstone` | A dying link releases its hold, if any, without repeating its pin | `sim.TestSchedules` | seed 4: leak |
| `linkRecordExpiresByWindow` | The record of a link's pin goes with its hold | `sim.TestSchedules` | seed 443: leak |
| `liveBlind` | A late answer to its pin makes a dying link live | `sim.TestSchedules` | seed 54: wrong counts |
| `childOnPending` | A child attaches to a link that is still pending | `sim.TestSchedules` | seed 4: alarm raised |
| `linkIdentityReused` | Links to one parent share a token | `sim.TestSchedules` | seed 219: not leaves first |
| `linkIgnoresCondemnedChild` | A link may die once its children are condemned | `sim.TestSchedules` | seed 71: not leaves first |
| `deadLinkRefuses` | A request that meets a dying link is refused | `sim.TestSchedules` | seed 54: wrongful refusal |
| `linkHolderFenceable` | A public Release can end a link's hold | `sim.TestSchedules` | seed 59: wrongful refusal |

## The join model's variants

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `copyThenList` | A new shard copies the fences, and only then joins the list | `sim.TestSchedules` | seed 52: grant after FenceHost replied |
| `replyOnRecord` | FenceHost replies once shard 0 has the fence | `sim.TestSchedules` | seed 2: grant after FenceHost replied |
| `homeRecomputed` | A retried root is placed by today's number of shards | `sim.TestSchedules` | seed 132: one token, two results |

## The start gate

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `noStartGate` | A replica with a log starts at once, and trusts it | `raft.TestTwoOldDisksDoNotOutvoteTheThird` | a leader was elected, and has k="old" |
| `learnerIsBack` | A replica with no vote counts as back after a restart | `cluster.TestRejoined` | it has no vote: got <nil> |
| `handsOverAtOnce` | A leader hands over as soon as it notices that the store is down | `cluster.TestACommonFaultMovesNoLeader` | a leader moved because the nodes noticed at different times |
| `noColdStart` | A start with no majority running is not counted | `raft.TestEveryStartOfALoneReplicaIsCold` | after a restart, ColdStart is |
| `lostDisksNoEra` | A majority of empty disks starts as if nothing were lost | `raft.TestTwoLostDisksWaitForAnOperator` | the era is 0 |
| `floorFallsInPlace` | A running replica lowers its floor without a pass through the gate | `raft.TestALostFloorIsNotForgottenBesideAnEmptyDisk` | the era is 0 |
| `foundingIsALoss` | A founding is taken for a loss of most disks | `raft.TestAnInterruptedFoundingBeginsNoEra` | whether it should have risen is false |
| `epochOutlivesRestore` | On PostgreSQL, an epoch passes the guard after its row was restored | `postgres.TestNoEpochOutlivesARollback` | a commit after a restore gave <nil> |

## Other slips that the simulation must notice

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `readsSkipTheCommit` | A decision that wrote nothing is answered at once | `sim.TestSchedules` | seed 56: wrongful refusal |
| `timeoutMeansCommitted` | A commit that timed out counts as done | `sim.TestSchedules` | seed 8: no progress |
| `forgetsLaterWrite` | Settling a group drops a later group's write to the same key | `sim.TestSchedules` | seed 1: no progress |
| `noRollBack` | A decision whose read failed keeps its writes | `sim.TestSchedules` | seed 1: reused ID |
| `batchIsAllOrNothing` | One deleted key confirms its whole batch | `sim.TestSchedules` | seed 4: leak |
| `noSecondDelete` | A failed DELETE is never sent again | `sim.TestSchedules` | seed 4: leak |
| `noFullMark` | The full mark proposes nothing | `sim.TestSchedules` | seed 1: leak |
| `pauseIgnored` | A paused collector condemns and deletes | `sim.TestSchedules` | seed 26: collected while paused |
| `alarmWithoutRecheck` | A layer that was sealed when it was read raises the alarm | `collector.TestOnlyALayerThatIsStillSealedRaisesTheAlarm` | condemned is true and paused is true |
| `noAlarm` | The reconciler overlooks a sealed layer with no object | `sim.TestSchedules` | seed 2: no alarm |
| `fenceNotResumed` | Only its caller drives a fence | `sim.TestSchedules` | seed 2: leak |
| `homeMoves` | Registering again recomputes the holder's home | `sim.TestSchedules` | seed 158: executed twice |
| `trustWallClock` | The horizon follows the wall clock ahead | `sim.TestSchedules` | seed 40: young token expired |
| `trustTokens` | The horizon follows the callers' clocks ahead | `sim.TestSchedules` | seed 24: young token expired |
| `followsWallClockBack` | The horizon moves back with the wall clock | `sim.TestSchedules` | seed 39: one token, two results |
| `noCatchUp` | The horizon never makes up for downtime | `sim.TestSchedules` | seed 146: horizon stays behind |
| `partOfAWindow` | The horizon jumps on less than a window of evidence | `sim.TestSchedules` | seed 72: young token expired |
| `newestToken` | The horizon believes the newest token, not the oldest | `sim.TestSchedules` | seed 380: young token expired |
| `unaged` | Witnesses do not age | `sim.TestSchedules` | seed 146: horizon stays behind |
| `cacheNotUpdated` | The arbiter's cache keeps a row that a commit has changed | `sim.TestSchedules` | seed 1: executed twice |
| `spillDropsDeletions` | A spill leaves out the deletion of a row that is on disk | `writeback.TestAgainstAMap` | seed 0 |
| `forwardsToTheUnheard` | A shard forwards to one that it has never heard of | `policy.TestABusyShardForwardsOnlyForAReason` | nothing heard yet: 52 of 100 roots were forwarded |
| `publishesShareWithPins` | Calls that wait for the store count against the limits of pins | `server.TestAShardThatIsFullOfPublishesAdmitsAPin` | the pin was refused: resource_exhausted: overloaded: the shard has too many calls in progress; back off and retry with the same token |

## Names

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `deleteWithoutAsking` | A stamped snapshot is deleted without asking shard 0 | `sim.TestSchedules` | seed 1: dangling name |
| `anyClearingWillDo` | A deletion goes ahead although the snapshot was stamped again | `sim.TestSchedules` | seed 13: dangling name |
| `ticketNotVoided` | Clearing a snapshot leaves its ticket valid | `sim.TestSchedules` | seed 1: dangling name |
| `anyTicketWillDo` | A name is set under a ticket that was voided | `sim.TestSchedules` | seed 1: dangling name |
| `stampGoesBack` | A late stamp replaces a newer one | `catalog.TestScripts` | unpublish s6: ok |
| `ticketsKept` | The ticket of an abandoned naming stays for ever | `sim.TestSchedules` | seed 60: leak |
| `nameNotFound` | GetName finds no name | `sim.TestSchedules` | seed 1: name lost |
| `nameDoesNotMove` | A name that is set again keeps its first snapshot | `sim.TestSchedules` | seed 6: wrong name |

## Hosts

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `blamesAnOutage` | Silence counts while most of the fleet is silent | `hosts.TestOurOwnTroubleIsNotHeldAgainstHolders` | got "h0 h1 h2 h3", want "" |
| `blamesAPause` | Silence counts while the leader is paused | `hosts.TestOurOwnTroubleIsNotHeldAgainstHolders` | got "h0", want "" |
| `fencesOnFailure` | A holder is fenced although the agent failed | `hosts.TestSilenceMakesASuspectAndOnlyTheAgentFences` | got "ufwww", want "uswww" |
| `unboundedRounds` | The agent is run for every suspect at once | `hosts.TestRoundsAreBoundedAndFair` | got "h0 h1 h2 h3 h4 h5" |
| `journalsOnlyGrants` | A request is journalled only once its reply has come | `test.TestHostsAndUsers` | the holder has the holds |

## Layers in parts, and reading layers back

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `latePartUnseen` | A stray is looked for only under its first key | `store.TestEveryObjectOfALayerCounts` | object 1 alone is not found |
| `listingSplitsLayer` | A page of a listing may end within a layer | `store.TestListGivesEachLayerOnceWhereverThePagesEnd` | with pages of 1 |
| `sealReadsFromTheStart` | Each try at sealing reads a layer from its first byte | `store.TestVerifyReadsEachByteOnceHoweverOftenItIsCutShort` | the layers are read for ever |
| `readingOutlivesObject` | What was read of one object counts for another under its key | `store.TestVerifyStartsAgainWithAnObjectThatChanged` | a layer is verified although object 0 has another first byte |
| `scrubTrustsHead` | The end of an object is not read | `store.TestReadTailsFindsWhatAHeadMisses` | object 0 has lost its end unnoticed |

## The local store

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `logUnsynced` | The log's commit is not synced | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "data 2", want one of ["(absent)"] |
| `segmentUnnamed` | A new segment's name is not synced | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "data 2", want one of ["(absent)"] |
| `nameBeforeRecord` | A small file gets its name before its record is durable | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "(torn)", want one of ["(absent)" "data 7"] |
| `refusedIsLogged` | A PUT that gets a 412 is logged | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "", want one of ["data 0"] |
| `removalUnlogged` | A DELETE leaves no record | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "data 2", want one of ["(absent)"] |
| `recordsUncancelled` | A large object does not cancel its key's records | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "(absent)", want one of ["data 11"] |
| `cancelledEarly` | Records are cancelled before the file is durable | `localstore.TestAPowerCutAtAnyMoment` | top is "(torn)", want one of ["data 11" "data 32"] |
| `checkpointSkipsFiles` | A checkpoint does not sync files | `localstore.TestAPowerCutAtAnyMoment` | top is "(torn)", want one of ["data 11"] |
| `checkpointSkipsNames` | A checkpoint does not sync directories | `localstore.TestACheckpointWaitsForAPutInFlight` | a power cut could take the name |
| `retiredUnsynced` | A retired segment can come back | `localstore.TestARetiredSegmentStaysRetired` | after a power cut, key is "first", want "second" |
| `staleFrames` | A reused segment's old frames count | `localstore.TestARetiredSegmentStaysRetired` | after a power cut, key is "first", want "second" |
| `replayUnsynced` | A start believes frames that were never synced | `localstore.TestAFrameThatWasNeverSynced` | after a power cut, key is "(torn)", want "bytes" |
| `neverReplay` | A power cut is taken for a kill | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "data 2", want one of ["(absent)"] |
| `alwaysReplay` | A kill is taken for a power cut | `localstore.TestWhatWasDoneByHandOutlastsAKill` | after a kill, removed is "bytes", want "(absent)" |
| `checkpointOvertakes` | A checkpoint does not wait for a PUT in flight | `localstore.TestACheckpointWaitsForAPutInFlight` | a power cut could take the bytes |
| `largeUnsynced` | A large file is not synced | `localstore.TestAPowerCutAtAnyMoment` | b/c/1 is "(torn)", want one of ["(absent)" "data 0"] |
| `staleNames` | A new directory may have the inode of a name that is still on the disk | `localstore.TestANewDirectoryWaitsForEarlierRemovals` | a removed name is still on the disk |
| `directoryUnsynced` | An object is logged before its directory is durable | `localstore.TestALoggedObjectHasADurableDirectory` | a power cut could take the directory |
| `readBeforeRecord` | A small object can be read while its record is being synced | `localstore.TestNothingVouchesForALoggedPutInFlight` | and a power cut, a/key is "(absent)" |

## Encryption

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `keyUnchecked` | A pin or a publish takes whatever key it is brought | `test.TestEncryption/NoReferenceWithoutItsKey` | want wrong_key |
| `keyNotPublished` | A snapshot does not keep its head's key | `test.TestEncryption/ForksOnOtherShards` | key is missing or wrong |
| `keyStoredBare` | The catalog has layers' keys in the clear | `test.TestEncryption/TheBucketShowsNothing` | shows the key |
| `keysOfOldAncestors` | A layer that moves onto a merged chain keeps the keys of the old one | `test.TestEncryption/AMergeUnderAPush` | a new layer was built on |
| `secondRootKey` | A node that finds no keyring founds one in a repository that is in use | `keyring.TestAKeyringThatIsLostIsPutBackAndNeverReplaced` | a new node replaced the keyring |
| `renewalIgnoresSession` | Hosts are told to renew their URLs after the session that signed them has ended | `test.TestSessionsEndUnderARunningHost` | a renewal that comes after |
| `checkpointsInTheClear` | Volumes do not encrypt their layers | `agent.TestCheckpointsShowNoByteInTheBucket` | shows what the guest wrote |
| `sessionUsedUp` | A node asks for a new session only when the last has ended | `store.TestASessionIsReplacedAtHalfItsLife` | is left of the session |
| `wrapsUnderOwnRoot` | A node wraps keys under a root key that the bucket does not have | `test.TestANodeWithOtherRootKeysStoresNoKey` | key is missing or wrong |
| `leadsWithOtherRoots` | A node whose root keys conflict with the bucket's keeps its shards | `test.TestANodeWithOtherRootKeysStoresNoKey` | the other nodes lead every shard |
| `lostRootUnreported` | Status does not mention snapshots that cannot be decrypted | `test.TestEncryption/FsckFindsAKeyThatDoesNotOpen` | status says so |

## Forced starts

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `noWalk` | A forced shard does not look for lost objects | `sim.TestForcedStarts` | seed 25: alarm raised |
| `grantsUnsettled` | An unsettled shard grants | `sim.TestForcedStarts` | seed 43: granted broken |
| `resumesUnsettled` | An unsettled shard can be resumed | `sim.TestForcedStarts` | seed 1: walked before the write |
| `forcedNotPaused` | Unsettling does not pause the collector | `sim.TestForcedStarts` | seed 1: deleted before the resume |
| `oldTokenKept` | A forced shard's link keeps a token whose release may be on its way | `sim.TestForcedStarts` | seed 92: link without a hold |
| `noRelink` | A link whose token can get no hold keeps that token | `sim.TestForcedStarts` | seed 52: settled broken |
| `orphansStay` | The children of a link whose parent has gone are not dropped | `sim.TestForcedStarts` | seed 10: settled broken |
| `orphansUnpaused` | A shard drops orphans, and goes on deleting | `sim.TestForcedStarts` | seed 50: deleted before the resume |
| `holdsOnLostLayers` | Holds on dropped layers stay | `sim.TestForcedStarts` | seed 10: settled broken |
| `ticketsSurvive` | Settling leaves open tickets valid | `sim.TestForcedStarts` | seed 802: dangling name |
| `oldTicket` | Named snapshots are stamped with the lowest ticket | `sim.TestForcedStarts` | seed 642: dangling name |
| `namesStay` | The names of a snapshot that has gone stay | `sim.TestForcedStarts` | seed 1: dangling name |
| `deletesUnsettled` | An unsettled shard deletes snapshots | `sim.TestForcedStarts` | seed 97: dangling name |
| `fencesNotRecalled` | Shard 0 does not take back a fence that it has lost | `sim.TestForcedStarts` | seed 14: fence lost |
| `answersOutOfOrder` | A pass takes an answer after a later pass has ended | `sim.TestForcedStarts` | seed 213: name lost |
| `blockKept` | A forced shard 0 goes on in its block of holder numbers | `sim.TestForcedStarts` | seed 1: reused ID |
| `blockUnclaimed` | Shard 0 takes the next block, whatever the bucket says | `sim.TestForcedStarts` | seed 23: reused ID |
| `oneRound` | Two rounds need not end with the same stamps | `sim.TestForcedStarts` | seed 204: settled broken |
| `finishBlind` | A shard is finished whatever its stamp | `catalog.TestALateFinishDoesNotEndALaterRecovery` | the first recovery's finish ended the second |
| `listTrusted` | Rounds trust shard 0's list of shards | `sim.TestForcedStarts` | seed 211: fence lost |
| `forgottenLinksLeak` | The holds of forgotten links are never released | `sim.TestForcedStarts` | seed 5: leak |
| `pausedShardSays` | A paused shard gives up the holds of links that it has forgotten | `sim.TestForcedStarts` | seed 174: deleted before the resume |
| `sizesTrusted` | A recovery believes any object that has a layer's key | `sim.TestForcedStarts` | seed 2042: settled broken |

## The host's agent

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `memory-opens-writable` | any program may open a mapped memory file for writing | `agent.TestMappedMemoryNeverChanges` | opening with flags 0x2 |
| `memory-forgets-its-mappings` | a new server does not know that a closed volume's memory is still mapped | `agent.TestMappedMemoryKeepsItsChain` | lost its hold |
| `memory-read-fails` | a read of memory returns the error of its chain | `agent.TestAReadOfMemoryWaitsForAHoldThatWasTakenAway` | the reader of memory did not wait |
| `few-stalled-faults` | 64 stalled page faults stop every volume | `agent.TestReadsWaitThroughAnOutageAndKills` | 512 pages never ended |
| `push-keeps-the-locks` | a thread that is stuck in a push keeps a dead server's locks | `fusedev.TestAServerThatIsKilledInAPushKeepsNoLock` | still has its lock |
| `diff-is-emptied` | truncating a memory diff zeroes the next checkpoint's memory | `agent.TestFirecracker` | wrong bytes |
| `lost-diff-is-ignored` | after a diff has gone astray, the next is again a diff | `agent.TestFirecracker` | wrong bytes |
| `clone-fences-a-silent-original` | silence alone proves that an earlier life is over | `agent.TestACopiedStateDirectoryFencesNobody` | still waiting for the problem |
| `clone-fences-a-heard-original` | the same hardware alone proves that an earlier life is over | `agent.TestACopiedStateDirectoryFencesNobody` | came from a machine |
| `failed-write-stays-cached` | the bytes of a write that found the disk full can be read back | `agent.TestAFullStateDiskRefusesWritesAndLosesNone` | wrong bytes |

## Ages of snapshots

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `callersClock` | The caller's clock decides a snapshot's age | `catalog.TestScripts` | age fast: -4m0s |
| `nodesClock` | The node's clock decides a snapshot's age | `catalog.TestScripts` | age ahead: -8760h0m0s |
| `tiesWithParent` | A snapshot may be as old as its parent | `catalog.TestScripts` | age child: -1h0m0s |
| `linkForgetsAge` | A child on another shard does not learn its parent's age | `test.TestAgesWithWrongClocks` | not to come just after |
| `copyIsNew` | A squash makes a snapshot the newest | `test.TestSnapshotLife/PruneAfterSquash` | is not a copy of |
| `anyDeletionWillDo` | A squash takes somebody else's deletion for its own | `test.TestSnapshotLife/DeletedBeforeReplacement` | got error <nil> |
| `mergeFollowsNothing` | A push that merges its chain does not say what it follows | `test.TestAgesWithWrongClocks` | not to come just after |

## Mistakes and hostile layers

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `emptyAccepted` | An empty flag counts as not given | `test.TestSnapshotLife/EmptyVariables` | exited with 0, want 2 |
| `rawCells` | A table prints control characters | `test.TestSnapshotLife/HostileText` | the output |
| `noIndexBudget` | Indexes may take any amount of memory | `layer.TestIndexesStayWithinTheirBudget` | opening took |
| `anyTenantAgesALayer` | A tenant's snapshot of a template's head sets the age of other tenants' forks | `test.TestATenantCannotAgeATemplate` | older than its fork |
| `copyNotInBucket` | A snapshot is replaced by a copy whose object the bucket does not have | `test.TestSnapshotLife/OnlyARestorableCopyReplaces` | got error <nil> |
| `anySnapshotIsACopy` | A snapshot is replaced by one that is no copy of it | `test.TestSnapshotLife/OnlyARestorableCopyReplaces` | got error <nil> |

## Squashes and backups

| Mutant | What is broken | Caught by | As |
|---|---|---|---|

## Buckets that are wrong, have changed, or are full

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `sealBeforeCheck` | A node seals against a bucket that it has not checked | `store.TestNothingIsTrustedUntilAllBucketsAreChecked` | a verification |
| `probeSkipsIfMatch` | The probe passes a store that ignores If-Match | `store.TestAStoreThatMishandlesAConditionIsRefused` | founding |
| `deleteMarkerCounts` | A deletion that only hid the object counts as reclaimed | `store.TestRepliesThatShowVersioning` | enabled: delete |
| `versionedClaimCounts` | A claim is trusted in a bucket with versioning | `store.TestRepliesThatShowVersioning` | enabled: create |
| `missingMarkerIsForeign` | A 404 for the marker stops a starting node | `store.TestFalse404sStopNoNode` | the monitor has stopped the node |
| `foundOverLostMarker` | A new node founds a repository in a bucket that has lost its marker | `store.TestAMissingMarkerIsReportedAndCanBePutBack` | a node with an empty directory |
| `noBallast` | A full bucket refuses the ownership record for ever | `store.TestAFullBucketCanBeEmptied` | a record and a claim |
| `ballastAtOnce` | All the ballast goes to the uploads that are in flight | `store.TestBallastOutlastsUploadsInFlight` | once all upload URLs have expired |

## API keys and grants

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `callerBelieved` | A request may say for itself who is calling | `test.TestGrants/a_host_reaches_nothing_else` | Publish, citing nothing: got error |
| `citesAnothersHold` | A host may cite another host's hold | `test.TestGrants/a_host_reaches_nothing_else` | cites another's hold: got error |
| `anyHoldWillDo` | A cited hold need not have the layer in its chain | `test.TestGrants/a_host_reaches_nothing_else` | Pin of a layer, citing its own hold: got error |
| `termsMixed` | A host may keep one tenant's chain under another's terms | `test.TestGrants/a_host_reaches_nothing_else` | got error <nil>, want not_granted |
| `grantBeyondScope` | A key's grant may name a snapshot that the key cannot read | `test.TestGrants/a_host_reaches_nothing_else` | a grant of another tenant's: got error |
| `grantForAnyToken` | A grant works under any token | `test.TestGrants/a_grant_is_for_one_use` | want not_granted |
| `homeForEachHolder` | A host's holders have different homes, so one grant starts a chain on each | `test.TestGrants/a_grant_is_for_one_use` | have different homes |
| `hostChoosesLabels` | A host may publish with labels that its grant lacks | `test.TestGrants/a_host_publishes_only_as_granted` | another label: got error |
| `revocationSparesHolds` | Holds go on writing under a revoked grant | `test.TestGrants/lapsing_stops_only_writing` | revoked grant: upload URLs: got error |
| `denialBeforeToken` | A retry needs a valid grant | `test.TestGrants/retries` | not_granted |
| `forwardDropsTerms` | A forwarded hold has no terms | `test.TestGrants/forwarded_requests` | not_granted |
| `refusalsAreFree` | A denied call gives its places back at once | `auth.TestEachCallerHasOneShareForAllItsCalls` | denied calls: 3200 calls |
| `renewalIgnored` | A bearer goes on showing the certificate that it started with | `test.TestCertificatesRenewWithoutARestart` | revoked |
| `grantUsedTwice` | Two volumes can have the one hold of a grant | `agent.TestAVolumeInheritsItsGrantsTerms` | a second use of the grant |
| `pagesOfAnySize` | A page of snapshots may have any amount of labels | `test.TestTheft/pages_of_large_labels` | a page has |
| `holdPagesOfAnySize` | A page of holds may have any amount of terms | `test.TestTheft/pages_of_large_terms` | a page has |

## Holds on hosts

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `tidiesAVM` | A later command releases the hold of a dead attach | `test.TestAttach/Restarted` | snapshot_deleted |
| `releasesOnSIGTERM` | Attach releases its hold however it is stopped | `test.TestAttach/Terminated` | the holder has the holds |
| `trustsACopy` | A copy of a journal passes for the original | `test.TestAttach/CopiedJournal` | the holder has the holds |
| `renewalGrants` | Renewing an upload's URLs can make a hold | `shard.TestRenewingOnAShardThatLostTheHoldMakesNone` | more holds |
| `proofBeforeShard` | A proof is believed without asking the hold's shard | `test.TestReadsOutlastTheShardAndTheStore` | unconfirmed |
| `proofOfAnyHold` | A proof does not name its hold | `proof.TestAProofIsGoodForOneHoldAndOneWeek` | another holder |
| `believesA404` | A lazy read fails when the store says that its object is missing | `cache.TestOnlyTheEndOfTheHoldFailsARead` | the store has no object |
| `callerEndsTheWait` | A caller's short deadline passes for an outage of the hold's shard | `test.TestTheft/a_proof_with_a_short_deadline` | a fenced host got new URLs |

## What a hostile caller could make use of

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `callersReachLinkTokens` | A link's token is one that a caller may send too | `catalog.TestNoCallerCanSendALinksToken` | a caller could send |
| `forwardedDepthUnchecked` | A forwarded request is trusted to fit in its chain | `catalog.TestAForwardedRequestIsCheckedForDepthAgain` | 61 layers on 0 got <nil> |
| `replayToAnyHolder` | A retry is answered to whoever has its token and fingerprint | `catalog.TestARetryIsAnsweredFromTheRowsAndOnlyToItsHolder` | a retry with another holder got <nil> |
| `failingLinkBlocks` | Each pass over the dying links stops at the same one | `collector.TestLinksThatKeepFailingDoNotBlockTheRest` | 10 links are left, and only 3 fail |
| `decodedBeforeAllowed` | A role's call is refused only once its request has been read | `auth.TestACallIsRefusedBeforeItsRequestIsRead` | a user: got <nil> |
| `anyHostName` | A node with no credential answers under any name | `auth.TestAnOpenNodeRefusesWebPages` | evil.example:7400 from a page |
| `strangersUnbounded` | Strangers may open any number of connections | `limit.TestStrangersDisplaceOnlyEachOther` | 200 connections of strangers are open |
| `revokedStayConnected` | A revoked caller's idle connections stay open | `limit.TestStrangersAndRevokedCallersAreHungUpOn` | 2 connections of a revoked caller are open |
| `panicCommitted` | The writes of a decision that panicked are kept | `arbiter.TestADecisionThatPanicsIsUndone` | half a decision was committed |
| `suspectsOutvote` | One machine's invented holders pass for an outage | `hosts.TestInventedSuspectsDoNotKeepTheAgentFromADeadHost` | got "", want |
| `suspectsCrowdOut` | One machine's invented suspects fill the fence agent's rounds | `hosts.TestInventedSuspectsDoNotKeepTheAgentFromADeadHost` | got "evil/00 evil/01 evil/02 evil/03" |
| `anyNameToTheAgent` | The fence agent is given whatever name a host chose | `hosts.TestTheAgentIsGivenOnlyPlainNames` | a/../h0 |
| `indexBudgetTooLarge` | The indexes of a hostile chain may take a restore more than 1 GiB | `test.TestHostileIndexesCostARestoreLessThanOneGiB` | exit |

## Layers, their cache and their merging

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `chunkUnverified` | An encrypted chunk is trusted because it decrypts | `layer.TestTheKeyDoesNotLetAnybodyChangeALayer` | swapped: got <nil> |
| `poolSkipsKey` | An index that another chain has decoded opens a layer without its key | `layer.TestOnlyTheHeadsKeyOpensAChain` | got <nil> |
| `mergeForgetsRemoval` | A merge brings back a file that was removed | `layer.TestMergesAndExtendedChainsReadAsTheirModel` | the chain has |
| `cutBlockKeepsItsSum` | A block that was cut short is taken to have its old sum | `layer.TestABlockThatWasCutIsStoredAgain` | the bytes after the cut are lost |
| `cacheKeyedByHash` | The cache names a layer by the checksum that its writer claims | `cache.TestALayerThatClaimsAnothersChecksumsGetsNothingOfIt` | got <nil> |
| `cacheNeverMends` | Wrong bytes in the cache are read from it again | `cache.TestADamagedCacheIsFetchedAgainAndMended` | the layer is corrupt |
| `cacheUnbounded` | The cache ignores its bound | `cache.TestTheDiskIsBoundedAndKeepsOtherFiles` | the cache has |
| `anothersHoldFailsARead` | A read fails because another chain's hold has ended | `cache.TestTheEndOfOneHoldFailsNoReadOfAnother` | released |
| `forksNotShared` | The hint for merging overlooks forks | `test.TestFiles/SharedLayers` | 2 shared layers instead of 3 |

## An operator's mistakes

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `staleBucketAccepted` | An old record of the shard's own history passes, so a copy of the bucket does too | `test.TestAStaleBucketIsUsedOnlyOnAnOperatorsWord` | OWNERSHIP_STATE_STALE |
| `staleNodeKeepsLeading` | A node whose bucket is a copy counts as fit to lead | `test.TestANodeWithACopyOfTheBucketStoresNothingThere` | handed its shards over |
| `restoreEndsRunningCluster` | A restore does not look whether the old cluster runs | `test.TestARestoreRefusesTheBucketOfARunningCluster` | exited with 0, want 1 |
| `pruneTrustsUnreadable` | Prune counts a snapshot that the store will not send | `test.TestStatusTellsOfALayerThatTheStoreFailsToSend` | exited with 0, want 2 |
| `resumeEndsAlarm` | The end of an operator's pause ends an alarm's too | `test.TestEndingAnOperatorsPauseEndsNoAlarm` | exited with 0, want 2 |
| `attachFollowsName` | An attach whose hold was lost serves whatever its name now stands for | `test.TestAttachServesNoOtherBytesAfterARestore` | want 4 |
| `lostMergeKept` | A volume goes on building on a merged layer that has been deleted | `volume.TestVolumes/AMergeThatWasTakenAwayStopsNoCheckpoint` | layer_condemned |
| `pruneCountsExpiring` | Prune deletes a snapshot in favour of one that expires before it | `test.TestTenants/raft/PruneBesideExpiries` | did not expect the snapshots |
| `pruneCountsUndecryptable` | Prune deletes a snapshot in favour of one whose root key is lost | `test.TestEncryption/FsckFindsAKeyThatDoesNotOpen` | want 2 |
| `ruleCountsUndecryptable` | A rule deletes a snapshot in favour of one whose root key is lost | `test.TestEncryption/FsckFindsAKeyThatDoesNotOpen` | did not expect the snapshots |
| `putBackUnderLostMaster` | A node undoes an operator's recovery from the loss of the master key | `keyring.TestARunningNodePutsNothingBackUnderALostMasterKey` | wrong master key |

## The product and the lab

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `productAcceptsTesting` | The product accepts the settings that are only for tests | `test.TestTheProductRefusesWhatIsOnlyForTheLab` | only tidemark-lab accepts |

## Absence proves nothing (I13)

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `rowlessIsStray` | Any object with no row is deleted | `sim.TestCopies` | seed 6: deleted without acceptance |
| `wholeBlockIssued` | The rest of a block counts as issued | `sim.TestCopies` | seed 7: deleted without acceptance |
| `rangesForgotten` | What was issued from earlier blocks is forgotten | `sim.TestRestarts` | seed 11: leak |
| `missingIsDropped` | A recovery drops a missing layer by itself | `sim.TestCopies` | seed 143: dropped without acceptance |
| `orphansDropped` | A link whose parent is not whole is dropped with no operator | `sim.TestForcedStarts` | seed 10: dropped without acceptance |
| `missingIsPinned` | A chain with a missing layer gets new references | `sim.TestForcedStarts` | seed 38: granted broken |
| `missingGetsLink` | A chain with a missing layer gets a child on another shard | `catalog.TestAChainWithAMissingLayerGetsNoNewLink` | a new link got a hold |
| `linksNotTold` | A link is not told that a layer above its parent is missing | `sim.TestForcedStarts` | seed 204: settled broken |
| `acceptsUnseen` | An acceptance covers findings that were made after the operator looked | `sim.TestCopies` | seed 1684: deleted without acceptance |
| `acceptsAnotherHistorys` | An acceptance counts for a history that the operator was not shown | `sim.TestCopies` | seed 7793: deleted without acceptance |
| `acceptsUnsettled` | The findings of a shard that is not settled can be accepted | `sim.TestCopies` | seed 6: deleted without acceptance |
| `resumesWithMissing` | Deletion can be resumed while a shard has missing layers | `sim.TestForcedStarts` | seed 305: resumed without acceptance |
| `alarmForEver` | A layer that is seen again stays missing | `sim.TestRestarts` | seed 6: needs an operator |
| `absentRecordIsMade` | A shard believes that its record does not exist | `sim.TestRestarts` | seed 3: record made again |
| `absentRecordIsForeign` | One false 404 of a record stops the shard for good | `sim.TestRestarts` | seed 3: owner lost its record |
| `eraIgnored` | A shard that has lost a majority of its disks does not recover | `sim.TestForcedStarts` | seed 3: fence lost |

## IDs are unique without a clock (I14)

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `serialsUnclaimed` | A shard takes the next block of serials, whatever the bucket says | `sim.TestCopies` | seed 35: reused ID |
| `holdsBeforeClaim` | After a cold start, holds take their IDs from the old block | `sim.TestCopies` | seed 122: reused ID |
| `coldStartIgnored` | A cold start is taken for a failover | `sim.TestCopies` | seed 5: copy won the record |
| `holdersOfAFounder` | A copy from before the founding starts at the first holder number | `sim.TestCopies` | seed 57: reused ID |

## The bucket fences the catalog (I15)

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `deletesUncovered` | A layer is deleted before its condemnation has reached the record | `sim.TestRestarts` | seed 1: deleted without proof |
| `parentUncovered` | A parent is deleted on the proof of its child | `sim.TestRestarts` | seed 2: deleted without proof |
| `releasesUncovered` | A link is released before its condemnation has reached the record | `sim.TestCopies` | seed 34: link released without proof |
| `deniesUncovered` | A link is denied with no write of the record | `sim.TestCopies` | seed 494: link released without proof |
| `coversTheWrite` | A write covers what was condemned while it was on its way | `sim.TestRestarts` | seed 2: deleted without proof |
| `failedWriteCounts` | A write of the record that fails counts all the same | `sim.TestRestarts` | seed 1: alarm raised |
| `firstBucketOnly` | Only the first bucket gets the record | `sim.TestRestarts` | seed 5: needs an operator |
| `anyNumberIsOwn` | A record is this history's if its epoch is | `sim.TestCopies` | seed 1: foreign record replaced |
| `onlyLastNumberIsOwn` | A record is foreign if a later write was lost | `sim.TestRestarts` | seed 1: owner lost its record |
| `foreignGrants` | A shard that has read a foreign record goes on granting | `sim.TestCopies` | seed 9: granting without the record |
| `grantsUnchecked` | After a cold start, a shard grants before it has read its records | `sim.TestCopies` | seed 7: granted without the record |
| `noWait` | A copy does not wait for a running original | `sim.TestCopies` | seed 5: copy won the record |
| `waitsAlone` | A copy's shard does not wait for the verdicts of the others | `sim.TestCopies` | seed 5: copy won the record |
| `confirmsEarly` | A shard tells others that its record is its own before its wait is over | `sim.TestCopies` | seed 169: copy won the record |
| `waitOutlivesStart` | A copy goes on from the wait that its disks had been through | `sim.TestWaits` | seed 1: copy won the record |
| `pollOutlivesStart` | A copy counts the answers that its original had got | `sim.TestWaits` | seed 9: copy won the record |
| `timePerEpoch` | Each new leader begins the wait again | `sim.TestWaits` | seed 1: needs an operator |
| `founderWaitsForOthers` | A shard 0 whose founding was cut short waits for shards that cannot join it | `sim.TestRestarts` | seed 200: needs an operator |
| `idleShardIsSilent` | An idle shard does not write its record | `sim.TestCopies` | seed 21: copy won the record |
| `grantsAfterFinal` | A shard grants after its final record | `sim.TestRestarts` | seed 23: granted after the final record |
| `stoppedForEver` | A shard that runs on after its final record never grants again | `sim.TestRestarts` | seed 19: needs an operator |
| `takesOverAnything` | A takeover accepts records that the operator has not seen | `sim.TestCopies` | seed 6: foreign record replaced |
| `takeoverWithoutRecovery` | A takeover begins no recovery | `sim.TestCopies` | seed 2: granting without the record |
| `walksBeforeWrite` | A recovery looks for its layers before it has written its record | `sim.TestCopies` | seed 1: walked before the write |
| `takeoverLeavesUnchecked` | After a takeover of a missing record, shard 0 lets no shard join | `sim.TestCopies` | seed 3191: no progress |
| `joinsUnannounced` | A new shard joins before it has a record | `sim.TestForcedStarts` | seed 149: fence lost |
| `twinsShareShards` | A new shard writes its record although its shard 0 does not serve | `sim.TestCopies` | seed 4: needs an operator |

## The search after a cold start, and the count of shards

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `condemnsWhileSearching` | Old disks condemn a parent before its link has repeated its pin | `recoverer.TestOldDisksThatWinTheRecordKeepTheParentsOfLinks` | doomed before the pins |
| `lostCommitsIgnored` | A shard deletes although it has found that it lost commits | `recoverer.TestOldDisksThatLackALinksParentStopDeleting` | layers are doomed |
| `othersLossIsOwn` | A shard says that it has lost commits because another was forced to start | `recoverer.TestAShardThatLostNothingDoesNotSayThatItHas` | the unforced shard is paused with "alarm |
| `lostSealIgnored` | A shard deletes although a live link shows that it has lost its parent's seal | `recoverer.TestOldDisksThatLackASealStopDeleting` | layers are doomed |
| `lateReadIsForeign` | A read from before the first write after a takeover stops the shard again | `recoverer.TestALateJudgementOfTheValueThatWasTakenOverIsNoAlarm` | a value that it had replaced |
| `engineShardsIgnored` | One false 404 leaves a shard out of settling | `recoverer.TestAFalse404LeavesNoShardOutOfSettling` | the parent of the other shard's child is doomed |

## The log and Raft

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `ackBeforeSync` | A vote or an acknowledgement goes out before the log is durable | `raft.TestNoCommitCountsAWriteThatIsNotDurable` | a commit was acknowledged that only one disk has |
| `voteRequestBeforeSync` | A candidate asks for votes before its term is durable | `raft.TestNoVoteIsAskedForBeforeTheTermIsDurable` | it leads in a term that its disk does not know |
| `standsBelowFloor` | A replica stands for election before it has caught up | `raft.TestAnOldDiskDoesNotElectItself` | it has elected itself |
| `takesOverBelowFloor` | A replica that has not caught up accepts a handover | `raft.TestAnOldDiskDoesNotElectItself` | it has elected itself |
| `recycleBeforeSync` | A file of the write-ahead log is used again before the streams are synced | `wal.TestEverySavedByteOutlastsAPowerCut` | has lost or changed bytes |
| `failedStreamLetGo` | The write-ahead log drops the bytes of a stream that cannot be synced | `wal.TestAStreamThatCannotBeSyncedLosesNothingAndStopsNoOther` | stream 0 has 0 bytes |
| `damageTakenForATornEnd` | Damage in the middle of the write-ahead log is skipped in silence | `wal.TestATornEndIsDroppedAndDamageBeforeItIsRefused` | was opened in spite of the damage |
| `writeAfterAFailedBatch` | The write-ahead log goes on in a file whose last write failed | `wal.TestAFailedWriteIsNotSavedAndLeavesNoDamage` | write-ahead log is damaged |
| `droppedSegmentReturns` | Recovery writes into segments that had been deleted | `wal.TestADroppedSegmentDoesNotComeBack` | stream 0 has 11 bytes |
| `logOutrunsTheRows` | The log drops entries that the rows have not made durable | `raftlog.TestAgainstASlice` | has been dropped |
| `segmentLacksItsTail` | A new segment leaves out the entries that are not committed yet | `raftlog.TestAgainstASlice` | has been dropped |
| `allRebuildsAtOnce` | A node takes every rebuild that it is offered | `raft.TestANodeTakesOnlySomeRebuildsAtATime` | rebuilds at once |
| `deletedWALUnnoticed` | A replica whose write-ahead log was deleted counts as a whole copy | `raft.TestLogsWithoutTheirWriteAheadLogWaitForAnOperator` | the era is 0 |
| `separatedForGood` | A replica that once lost its write-ahead log never counts as a copy again | `raft.TestOneDeletedWriteAheadLogOfThreeLosesNothing` | the era is 1 |
| `forcedFromTheLog` | A forced start sends the others a log that lacks what the survivor's rows have | `raft.TestAForcedStartFromRowsAheadOfTheLogGivesAllTheSameRows` | unlike the survivor |
| `secondRebuild` | A leader sends its rows to one replica twice at once | `raft.TestASecondRebuildOfOneReplicaWaitsForTheFirst` | times at once |
| `missingFileUnnoticed` | The write-ahead log does not miss a file that has been deleted | `wal.TestALostFileIsNoticedThoughALaterOneIsThere` | whether the stream is doubted is false |
| `oldWALTrusted` | A write-ahead log that ends before its last sync is taken to be whole | `raft.TestWriteAheadLogsThatHaveLostTheirEndsWaitForAnOperator` | the era is 0 |
| `flipTakenForTear` | A flipped bit in the last batch is taken for a torn write | `raft.TestWriteAheadLogsThatHaveLostTheirEndsWaitForAnOperator` | the era is 0 |
| `fullFileLeftOpen` | Damage at the end of a full file of the write-ahead log is taken for a torn write | `wal.TestDamageAtTheEndOfAFullFileIsNoticed` | whether the stream is doubted is false |
| `droppedBatchMissed` | A crash after the write-ahead log has dropped its last batch counts as a loss | `wal.TestALastBatchThatWasDroppedOnPurposeIsNotMissed` | whether the stream is doubted is true |

## Working sets

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `pushIgnoresSkip` | A working set's pages are pushed from the start of their chunks | `agent.TestAWorkingSetIsInheritedAndPushesThePresentBytes` | wrong bytes in the memory |
| `listLeavesTheFile` | A working set may name pages beyond the end of the memory | `resume.FuzzHostileList` | too many, repeated or outside the file |
| `fillIgnoresSwitch` | A fill rate of zero means no limit | `agent.TestTheFillFetchesTheMemoryOnceForAllForksUnlessItIsOff` | with the fill off |
| `faultPushesNothing` | A fault does not bring back the rest of its chunk | `agent.TestAFaultAfterEvictionBringsBackItsChunk` | the rest of the chunk is in the page cache |
| `regionNeverPushed` | A region in which a VM keeps faulting is not pushed | `agent.TestManyFaultsInARegionHaveAllOfItPushed` | the whole region is in the page cache |
| `diskFilledAtOnce` | One read of a disk has its whole area filled | `agent.TestADiskIsFilledOnlyWhereItIsRead` | the cache has 50597888 bytes |
| `problemStaysOnTheHost` | Heartbeats do not carry the agent's problems | `agent.TestTheClusterHearsOfAnAgentsProblemUntilItIsOver` | shard 0 has the agent's problem |
| `captureStaysMapped` | Captured pages beyond the allowance stay in the agent's page tables | `vmm.TestACaptureBeyondItsAllowanceIsWholeAndNotResident` | bytes are resident |

## The Go SDK in the scenario that all SDKs share

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `sdk-new-token` | a call to a node is retried under a new token | `sdk.TestSDKs/go/Scenario` | set_name failed with name_moved |
| `agent-client-new-token` | a checkpoint is retried under a new token | `sdk.TestSDKs/go/Scenario` | one checkpoint made 2 snapshots |

## Slow nodes

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `slowNodeLeads` | A node that is slow keeps its shards | `test.TestANodeWithASlowNetworkHandsOverItsShards` | waited in vain until the delayed node |
| `balanceRetriesEachTerm` | A leader that is elected again repeats its handover for balance at once | `raft.TestALeaderThatIsElectedAgainDoesNotRepeatItsHandoverForBalance` | it handed over again |
| `leavesEverySlowDisk` | A leader that is elected again leaves its slow disk as quickly as the first time | `raft.TestALeaderThatIsElectedAgainStaysOnASlowDiskButNotOnAHungOne` | it left again |

## Usage and quotas

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `slackForEachShard` | Each shard may use a tenth of a limit without asking | `tenants.TestOvershootStaysWithinATenth` | seed 0: overshoot |
| `slackWhenFull` | A shard gets new slack with each report, even in an account that is full | `tenants.TestOvershootStaysWithinATenth` | seed 0: overshoot |
| `keepsWhatItGaveBack` | A shard still counts on room that it has reported as free | `tenants.TestOvershootStaysWithinATenth` | seed 15: overshoot |
| `reservationsUncounted` | Shard 0 gives the same room to two shards | `tenants.TestOvershootStaysWithinATenth` | seed 2: overshoot |
| `lateReportWins` | A report that arrives late undoes a newer one | `tenants.TestTheLedgerBecomesExactAfterAnyFault` | seed 4: inexact |
| `noResyncAfterLedgerLoss` | The shards do not report again when shard 0 has gone back in time | `tenants.TestTheLedgerBecomesExactAfterAnyFault` | seed 25: inexact |
| `forgottenSharesStay` | Shard 0 keeps the shares of accounts that a restored shard no longer has | `tenants.TestTheLedgerBecomesExactAfterAnyFault` | seed 25: inexact |
| `usedRoomNotReported` | Reserved room that is then used is never reported as usage | `tenants.TestTheLedgerBecomesExactAfterAnyFault` | seed 5: inexact |
| `abandonedUploadIsFree` | An abandoned upload stops counting at once | `test.TestTenants/raft/UsageFollowsALayer` | maker uses |
| `deletionNotCredited` | A deleted snapshot is still charged for | `sim.TestSchedules` | alarm raised |
| `droppedLayerNotCredited` | A layer that a recovery drops is still charged for | `sim.TestForcedStarts` | wrong counts |

## Retention

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `staleRuleDeletes` | A shard deletes under a rule that has been changed or removed | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 3: there is no rule |
| `expiryNotRechecked` | A snapshot is deleted although its expiry was put off after the listing | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 13: it has not expired |
| `ruleIgnoresNewExpiry` | A rule deletes a snapshot that was given an expiry after the listing | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 11: it has not expired |
| `newerNotRechecked` | A rule counts newer snapshots that have gone since the listing | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 17: it is among the newest |
| `ancestorsShardNotAsked` | A rule counts a newer snapshot whose ancestor is lost on another shard | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 412: it is among the newest |
| `retainsAfterGoingBack` | Retention runs on a shard that has gone back in time | `retention.TestAShardThatForgotALaterExpiryDeletesNothing` | expired early |
| `trustsRestoredNames` | Retention believes a shard 0 that may have forgotten names | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 50: it has a name |
| `namedSnapshotExpires` | Retention does not ask for a snapshot's names | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 0: it has a name |
| `copyKeepsOldExpiry` | A squash replaces a snapshot whose expiry was put off meanwhile | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 24: it is too young |
| `slowClockBackdates` | A snapshot's age counts from a time that a slow clock chose | `retention.TestASlowHostAfterAnOutageLosesNothing` | expired early |
| `expiresByTheWallClock` | Retention believes the nodes' clocks when they all jump | `retention.TestAJumpOfEveryClockExpiresNothing` | expired early |
| `latestClockWins` | Retention believes the clock that is furthest ahead | `retention.TestClocksNeedASecondWitness` | give the time 900 |
| `expiringCountsAsKept` | A snapshot that is about to expire stands in for an older one | `retention.TestRetentionDeletesOnlyWhatIsDue` | seed 0: the dry run is wrong |

## Changes of format, which only an upgrade shows

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `fieldsChangePlaces` | Two fields of a row change places, for reading and for writing | `test.TestUpgrade` | the upgrade has changed |
| `fingerprintChanges` | A request's fingerprint is computed in a new way | `test.TestUpgrade` | token_mismatch |
| `previousFormatUnread` | The format of the rows is raised, and nothing reads the previous one | `test.TestUpgrade` | cannot be upgraded |
| `layerFormatChanges` | The format of layers changes, and their kind does not | `test.TestUpgrade` | the layer is corrupt |

## Capturing a running VM

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `scanStopsEarly` | A scan of the page tables ends when its buffer is full | `vmm.TestCheckpointsHaveTheMemoryThatTheVMSees` | differs from the VM's memory |
| `swappedIsClean` | A page that was swapped out does not count as dirty | `vmm.TestSwappedPagesAreDirty` | the dirty pages are [1] |
| `givenBackIsUnchanged` | A page that is no longer dirty keeps its captured bytes | `vmm.TestCheckpointsHaveTheMemoryThatTheVMSees` | differs from the VM's memory |
| `tornListIsEmpty` | A torn list of captured pages counts as empty | `vmm.TestCheckpointsHaveTheMemoryThatTheVMSees` | differs from the VM's memory |
| `comparedWithMappedFile` | A dirty page is left out if it equals the mapped file | `vmm.TestCheckpointsHaveTheMemoryThatTheVMSees` | differs from the VM's memory |
| `freezeAfterCont` | The disk is frozen after the VM has gone on | `vmm.TestTheDiskIsTakenAtTheSameMomentAsTheMemory` | the snapshot's disk has "cont" |
| `firmwareLeftOut` | The device state lacks the firmware's own memory | `vmm.TestRealQEMUResumesWhereItStopped/microvm` | differs from the VM's memory |
| `pausedForEver` | A VM stays stopped if the agent is killed during its pause | `agent.TestQEMUGoesOnIfTheAgentIsKilledDuringThePause` | i/o timeout |
| `hugePagesAllowed` | QEMU may ask for huge pages on its memory file | `agent.TestQEMUIsCheckpointedAndForked` | the flags of QEMU's memory |

## Volumes

| Mutant | What is broken | Caught by | As |
|---|---|---|---|
| `truncationForgotten` | A file that was cut and has grown again inherits its old bytes | `volume.TestTheProcessMayDieAtEveryStep` | byte 12295 of disk is |
| `holeInherits` | A punched hole reads as the parent again | `volume.TestVolumesEqualByteArraysThroughEverything` | bytes of memory at 28672 are wrong |
| `markBeforeData` | A block is marked as written before its bytes are | `volume.TestTheProcessMayDieAtEveryStep` | byte 8242 of disk is |
| `staleBlockBelow` | A write of part of a block keeps what it fetched before a freeze | `volume.TestVolumes/AWriteThatWaitsForTheStoreDelaysNoFreeze` | byte 0 of disk is |
| `generationReused` | After a restart, new writes get the number of a checkpoint that is under way | `volume.TestVolumes/WritesStayOutOfAnUnfinishedCheckpoint` | the overlay has no generation |
| `foldIntoUnfinished` | Later changes are folded into a checkpoint whose outcome is open | `volume.TestVolumes/WritesStayOutOfAnUnfinishedCheckpointsFiles` | byte 0 of disk is |
| `mergeMissesLaterLayers` | A checkpoint on a merged layer leaves out the checkpoints since the merge began | `volume.TestVolumes/ASlowMergeMissesNoLaterCheckpoint` | byte 0 of memory is |
| `mergedForgetsAge` | A checkpoint on a merged layer does not say what it follows | `volume.TestAgesStayInOrderAcrossAMerge` | is no younger |
| `imageWithoutHold` | A mapped file does not keep its chain | `volume.TestVolumes/AMergeReleasesAllButTheMappedChain` | the host holds |
| `publishNotRepeated` | After a restart, a checkpoint that may have been published is given up | `volume.TestVolumes/ATokenHasOneSnapshotThroughADeath` | there is a snapshot |
| `halfCheckpoint` | A checkpoint is published although some pages could not be added | `volume.TestTheDiskMayFillAtEveryStep` | half a checkpoint was published |
| `rebootUnnoticed` | A volume of an earlier boot is served | `volume.TestVolumes/ARebootLeavesNothingToServe` | Freeze said |
| `ringUnchecked` | Decoded blocks are read from the local disk without a check | `cache.TestTheRingGivesRightBytesWhileItWrapsAndRots` | are wrong |
| `rebootShowsEarlier` | After a reboot, a volume names the snapshot before a checkpoint that was confirmed | `volume.TestVolumes/ARebootShowsNoEarlierSnapshot` | the volume shows |
| `lostLayersLeftOut` | A checkpoint after a restore leaves out the data of the lost layers | `agent.TestVolumesOutliveARestoreOfTheCatalog` | wrong bytes |
| `doubtfulHoldKept` | A hold that the catalog has lost is replaced only once deletion is resumed | `agent.TestVolumesOutliveARestoreOfTheCatalog` | the lost hold is replaced |
| `holdsUnwatched` | A hold that a forced start has lost is not replaced before the resume | `volume.TestVolumesOutliveTheLossOfAMajority` | the host holds |
