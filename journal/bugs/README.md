# Bugs

Reviewers reproduced 146 bugs at 1d1ce3a, and more were found while those were fixed. This table has them all, worst first.
Each links to its file in the journal, which tells how it showed, what caused it, how it was fixed or what was tried, and what is left.
[The known issues](../../docs/reference/known-issues.md) describe the open ones in a user's words. Their tests are [marked as expected to fail](../../lab/knownbug/knownbug.go).

| Class | Bugs | Fixed | Open |
|---|--:|--:|--:|
| Lost data | 37 | 37 | 0 |
| Wrong answers | 36 | 36 | 0 |
| Holes | 19 | 19 | 0 |
| Crashes and hangs | 23 | 23 | 0 |
| Leaks | 5 | 5 | 0 |
| Slight | 26 | 25 | 1 |
| Found since | 268 | 265 | 3 |

Where a second engineer broke a fix and mended it, that is told in the same journal file, under "Review", and has no row of its own.

## Found at cb26539d and since

Models found these. The counts above leave them out, except that a few were open already.

| Class | Bugs | Fixed | Open or fixed in part |
|---|--:|--:|--:|
| Lost data | 101 | 97 | 4 |
| Wrong answer | 100 | 98 | 2 |
| Hole | 19 | 15 | 4 |
| Hang | 95 | 88 | 7 |
| Leak | 33 | 25 | 8 |
| Slight | 72 | 67 | 5 |

| Class | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| Hang | A sandbox stayed taken if its agent died during an open with a memory file. | Fixed | `TestAnOpenOfASandboxMayDieAtEveryChangeToTheDisk` in `internal/agent/volume` | None. | [Journal](../../journal/bugs/an-open-that-died-left-its-sandbox-taken.md) |
| Lost data | The sweep at the end of the example's `drain` discarded a fenced host's synced writes. | Fixed | `TestADrainDiscardsNoWritesOfADeposedVolume` and `TestADrainKeepsTheSyncedWritesOfASandboxInTheTrash` in `internal/agent` | A drain fails until a deposed volume with unsaved writes is saved or swept. | [Journal](../../journal/bugs/the-example-scheduler-kept-and-discarded-the-wrong-volumes.md) |
| Lost data | During an upgrade, `namespace delete` deleted checkpoints apart from their sandbox, whose undeletion then left them behind. | Fixed | `TestACheckpointStaysWithItsDeletedSandboxUnlessItWasUndeletedSince` in `internal/tenancy/removal` | None. | [Journal](../../journal/bugs/a-namespaces-deletion-took-checkpoints-from-their-sandbox.md) |
| Lost data | A late try of a fence or release that had got `holder_alive` ended the holds of a host that was briefly cut off. | Fixed | `TestLateTriesOfARefusedFenceDoNotFenceAHostThatIsCutOff` in `internal/hosts` | After a refusal, a true fence waits 20 s from its first try. | [Journal](../../journal/bugs/a-refused-fence-took-effect-later.md) |
| Lost data | A late try of a refused fence takes effect after a change of leader, or beside another that comes 20 s apart. | Fixed | `TestARefusedFenceStaysRefusedAfterAFailover` in `internal/hosts` | After a refusal, a fence needs a token. | [Journal](../../journal/bugs/a-refused-fence-took-effect-later.md) |
| Lost data | A report of damage holds up no save after a change of leader, while its shard is silent, or just after a false report of that layer. | Fixed, but for [a silent shard](../losses-that-no-design-ends.md) | `TestAReportOfDamageOutlivesItsLeader` in `test`; `TestNoSaveIsConfirmedAfterATrueReportThatFollowsAFalseOne` in `internal/collector` | A report may wait for a reading. | [Journal](../../journal/bugs/nodes-never-heard-of-damage-that-a-reader-met.md) |
| Lost data | A snapshot was confirmed on a damaged layer in the seconds after a reader had reported it. | Fixed | `TestNoSnapshotIsConfirmedJustAfterAReaderHasMetDamage` and `TestASaveOnAnotherShardWaitsForTheVerdictOnAReport` in `test`; `TestAHangingSuspectHoldsUpOnlyItsOwnSaves` in `internal/collector` | Saves on a reported layer wait until a node has read it whole. | [Journal](../../journal/bugs/nodes-never-heard-of-damage-that-a-reader-met.md) |
| Slight | A `StartVm` whose deadline passed could kill its healthy VMM, so that its repeat failed. | Fixed | `TestACallerThatKeepsGivingUpOnAStartKillsNoVMM` in `internal/agent` | None. | [Journal](../../journal/bugs/a-deadline-spoilt-a-start-or-a-question.md) |
| Slight | An `AskVm` whose deadline passed could count as asked though it was never sent. | Fixed | `TestAQuestionWhoseCallerLeftBeforeItWasSentIsSentByItsRepeat` in `internal/agent/machine` | None. | [Journal](../../journal/bugs/a-deadline-spoilt-a-start-or-a-question.md) |
| Slight | While a role's keys are not replaced, new URLs last for minutes, and `status` is well. | Open | `TestKeysThatAreReplacedLateAreReported` in `internal/store/s3` |  | [Journal](../../journal/bugs/keys-that-are-replaced-late.md) |
| Slight | A checkpoint that was once named, and was just undeleted, outlives its sandbox's purge by up to an hour. | Fixed | `TestAnEarlierUndeletionSparesNoCheckpointOfAPurgedSandbox` in `internal/catalog/sandbox` | None. | [Journal](../../journal/bugs/an-undeleted-checkpoint-outlives-a-purge.md) |
| Slight | A call that gave up could lose the cause of its failures, so that `prune` waited 80 s longer. | Fixed | `TestATryThatMeetsTheDeadlineHidesNoEarlierCause` in `client/route` | None. | [Journal](../../journal/bugs/a-deadline-hid-why-a-call-had-failed.md) |
| Slight | A recovered sandbox volume that is refused its hold needs a fence by hand. | Open | `TestARecoveredSandboxThatWasRefusedItsHoldTakesItsGrant` in `internal/agent` |  | [Journal](../../journal/bugs/a-recovered-sandbox-waits-for-its-fence.md) |
| Slight | A store that answered everything with `NoSuchKey` was taken for a copy. | Fixed | `TestAPeerWhoseStoreDeniesEveryKeyHasNoVote` in `internal/store` | None. | [Journal](../../journal/bugs/a-broken-store-was-taken-for-a-copy.md) |
| Lost data | Expiries, rules by age and `prune` deleted a sandbox's last whole checkpoint while nobody knew that its head was lost. | Fixed | `TestAnExpiryNoticesADamagedHeadAndSparesTheCheckpointBefore` in `test`; `TestTheLastWholeCheckpointOutlivesUnnoticedDamage` in `internal/tenancy/retention` | A node downloads about once each layer of a sandbox whose checkpoints go by age. | [Journal](../../journal/bugs/checkpoints-expired-before-a-lost-head-was-noticed.md) |
| Lost data | The example's rescue dropped data files that were named like a VM's. | Fixed | `TestARescueKeepsDataFilesThatAreNamedLikeAVMs` in `internal/agent` | One field in a listing. | [Journal](../../journal/bugs/a-rescue-dropped-files-named-like-a-vms.md) |
| Lost data | After a reboot, the advised `--no-vm` dropped a data file called `state` beside one called `memory`, and zeroed that. | Fixed | `TestARescueKeepsADataFileCalledStateBesideAMemoryFile`, `TestARescueDropsNoStateThatMayBeData`, `TestARescueThatFailsKeepsTheStateForTheNext` in `internal/agent` | A `state` of no known format needs `--as-is`, and room for a copy. | [Journal](../../journal/bugs/a-rescue-guessed-from-names.md) |
| Lost data | If a flush failed as a checkpoint ended, a reboot recovered files that were older than that checkpoint. | Fixed | `TestNoCheckpointIsAcknowledgedAheadOfAFlushThatFails`, `TestATokenKeepsItsSnapshotThoughTheFlushFails` in `internal/agent/volume` | A checkpoint fails, though it is published, if the disk takes neither the flush nor the record. One `stat` after a checkpoint with a token. | [Journal](../../journal/bugs/a-failed-flush-was-ignored-after-a-publish.md) |
| Lost data | With grants, a rebooted host whose hold the catalog had lost fenced its last boot, and the layers under its synced writes were deleted. | Fixed | `TestSyncedWritesOutlastAPowerCutThatTakesTheirHold`, `TestTheLastBootIsNotFencedWhileARecoveredVolumeIsRefusedItsHold` in `internal/agent` | A volume's first `fsync` also syncs the journal of holds. The last boot keeps its holds and sandboxes while a recovered volume is refused a hold. | [Journal](../../journal/bugs/a-reboot-gave-up-a-lost-hold.md) |
| Lost data | A purge that is held up on its way undoes an undeletion. | Fixed | `TestAPurgeWithASlowFirstTryUndoesNoUndeletion`, `TestAHeldUpCommandUndoesNoUndeletionOfASandbox` and `TestABrieflyHeldUpRmUndoesNoUndeletionOfASandboxWithNoCheckpoint` in `test` | Its user must give the count. | [Journal](../../journal/bugs/a-held-up-purge-undoes-an-undeletion.md) |
| Lost data | The example scheduler discarded live writers that it could not read, or had read too early. | Fixed | `TestASweepLeavesTheSandboxesThatItsKeyCannotRead` and `TestAnOvertakenRunDiscardsNoWriter` in `internal/agent` | None. | [Journal](../../journal/bugs/the-example-scheduler-discarded-live-writers.md) |
| Lost data | A sandbox's deletion that is held up takes a checkpoint that was undeleted meanwhile. | Fixed | `TestAHeldUpPurgeOfASandboxUndoesNoUndeletionOfItsCheckpoint` in `test` | Its user must give the count. | [Journal](../../journal/bugs/a-late-purge-takes-an-undeleted-checkpoint.md) |
| Lost data | `namespace delete --now` destroys what is undeleted while it runs. | Fixed | `TestANamespacesDeletionSparesWhatComesBackFromTheTrashThatItHasFound` and `TestAHeldUpDeletionOfANamespaceUndoesNoUndeletion` in `test` | It leaves all that was ever undeleted. | [Journal](../../journal/bugs/a-namespaces-deletion-undid-an-undeletion.md) |
| Lost data | `salvage --database` read an old primary that was first in the URL. | Fixed | `TestReadingTheShardsTakesNoOldPrimary` in `internal/engine/postgres` | It asks every host, and refuses beside two primaries. | [Journal](../../journal/bugs/a-salvage-read-an-old-primary.md) |
| Lost data | The example scheduler discarded the volumes whose work a salvage had forgotten. | Fixed | `TestASweepKeepsWhatASalvageHasForgotten` in `internal/agent` | A volume whose sandbox was purged over an hour before the sweep must be closed by hand. | [Journal](../../journal/bugs/the-example-scheduler-discarded-what-a-salvage-forgot.md) |
| Lost data | After a salvage and a reboot, it still discarded the synced writes of a sandbox with no checkpoint. Its `sweep` and `run` also failed for good beside harmless volumes, and `drain` left synced writes behind. | Fixed | `TestASweepKeepsTheSyncedWritesOfAForgottenSandboxAfterAReboot`, `TestASweepClosesAVolumeThatARebootEmptiedDuringACheckpoint`, `TestADeposedVolumeWhoseCheckpointWasPrunedHoldsUpNoSandbox` and `TestADrainLeavesNoSyncedWritesBehind` in `internal/agent` | The recovered volume of a purged sandbox with no checkpoint must be closed by hand. | [Journal](../../journal/bugs/the-example-scheduler-kept-and-discarded-the-wrong-volumes.md) |
| Lost data | Its `sweep` discards the writes of a forgotten sandbox with no checkpoint, if the agent has not yet noticed the salvage. | Fixed | `TestASweepKeepsAForgottenSandboxBeforeItsAgentHasNoticed` in `internal/agent` |  | [Journal](../../journal/bugs/the-example-scheduler-cannot-tell-a-deletion-from-a-salvage.md) |
| Lost data | A tool that read a VM's state hid its Firecracker, whose drive was then not synced. | Fixed | `TestAToolThatReadsAVMsStateDoesNotHideItsFirecracker` in `internal/agent` | None. | [Journal](../../journal/bugs/a-tool-hid-a-running-firecracker.md) |
| Lost data | It still does if the whole disk was copied after the last heartbeat that the catalog remembers. | [Assumed away](../losses-that-no-design-ends.md) | None |  | [Journal](../../journal/bugs/a-clone-with-the-same-identifiers-fenced-its-original.md) |
| Lost data | The host's `sync` and `sync -f` do not sync a volume. | Open | `TestASyncOfTheWholeMountKeepsItsWrites` in `internal/agent` |  | [Journal](../../journal/bugs/synced-writes-got-no-fsync.md) |
| Lost data | After a file was removed on a full state disk, a reboot made all of its volume's synced writes unusable. | Fixed | `TestACutThatTheLogHasNoRoomForLosesNoFlushedWrite` in `internal/agent/overlay` | Another sync and a flush, only on a full disk. | [Journal](../../journal/bugs/a-removal-on-a-full-disk-cost-all-synced-writes.md) |
| Lost data | A node that was resumed from its memory lost an open volume's layers. | Fixed in part | `TestANodeThatIsResumedFromItsMemoryVouchesForNoCommit`, `TestAResumedNodeWhoseClockWasMovedForwardVouchesForNoCommit` and `TestAResumedNodeWhoseClockShowsNoGapVouchesForNoCommit` in `internal/engine/raft` | A node whose monotonic clock stands still for a second, as in a paused VM, or whose process does for a minute, passes the start gate again. If a majority does, deletion waits for a roll call. Under `wait_for_store = "never"`, a shard with a dead replica then stops. | [Journal](../../journal/bugs/a-node-was-resumed-from-its-memory.md) |
| Lost data | A sandbox's volume with a lost head is still closed while the catalog is silent. | Fixed | `TestASandboxsLostHeadKeepsItsVolumeThroughAnOutage` and `TestARebootKeepsASandboxsVolumeAfterItsLossIsAccepted` in `internal/agent` | While the catalog or the bucket is down, a sandbox's volume that has saved writes closes only with `--discard`. | [Journal](../../journal/bugs/known-damage-was-not-asked-about.md) |
| Lost data | `salvage --disk` on a backup deleted a sandbox's last whole checkpoint from it. | Fixed | `TestASalvageOfDisksGivesUpNoLastSnapshotThatABackupHas` in `test` | Such a salvage needs `--to` or `--give-up-older`. The check asks the store about snapshots that differ. | [Journal](../../journal/bugs/a-salvage-of-disks-deleted-what-a-backup-had.md) |
| Lost data | Rules deleted the last whole checkpoints of a sandbox whose head was lost, and no tool named it. | Fixed | `TestASandboxWithALostHeadIsNamedAndKeepsItsCheckpoints` in `test` | A flag and an index in format 12. Two more reads for each earlier checkpoint that is listed or deleted. | [Journal](../../journal/bugs/a-rule-emptied-a-sandbox-with-a-lost-head.md) |
| Lost data | A host that a salvage has lost, and that stays away for longer, is not waited for. | Fixed | `TestDeletionWaitsForALostHostThatStaysAway` in `test` | One PUT for each ticket. | [Journal](../../journal/bugs/deletion-did-not-wait-for-a-host-that-a-salvage-had-lost.md) |
| Lost data | After `recover` from a live copy of the bucket, a snapshot's last objects are deleted. | Fixed | `TestACopyThatLacksALayerKeepsTheOrphansOfEveryShard` in `test` | After `recover`, deletion waits for a scan of every shard. | [Journal](../../journal/bugs/a-recovered-copy-deleted-its-last-objects.md) |
| Lost data | A copy with other files replaces its original for good. | Fixed | `TestASnapshotThatAFalseCopyReplacesStaysInTheTrash` in `test` | The original keeps its room for 30 minutes. | [Journal](../../journal/bugs/a-false-copy-replaced-its-original.md) |
| Lost data | A repeated suspend named a deleted snapshot, and closed the only copy. | Fixed | `TestARepeatedSuspensionSavesAgainWhatHasBeenDeleted` and `TestARepeatedSuspensionSavesAKilledVMAgain` in `internal/agent` | One more read of the catalog for each suspension. Its repeat waits while the catalog is down. | [Journal](../../journal/bugs/a-repeated-suspend-named-a-deleted-snapshot.md) |
| Lost data | A second suspend kept the first one's expiry. | Fixed | `TestASuspensionGetsTheSnapshotThatItAsksFor` in `internal/agent` | The repeat of a failed suspension with a lifetime makes another, empty snapshot. | [Journal](../../journal/bugs/a-second-suspend-kept-the-first-ones-expiry.md) |
| Lost data | A schedule skipped, and a close dropped, work whose checkpoint was gone. | Fixed | `TestWorkWhoseCheckpointIsGoneCountsAsUnsaved` and `TestAScheduleReliesOnlyOnACheckpointThatLasts` in `internal/agent` | A plain volume that has saved work takes one read of the catalog at its close, and at each idle turn of its schedule. While the catalog is down, only `--discard` closes it. | [Journal](../../journal/bugs/a-close-dropped-work-whose-checkpoint-was-gone.md) |
| Lost data | A reboot dropped writes whose fsync had returned. | Fixed | `TestSyncedWritesCanBeSavedAfterAReboot` and `TestARebootedSandboxIsSavedWithoutItsVMAndUnderAnotherName` in `internal/agent` | An `fsync` flushes the host's disk, twice if it has new blocks. A checkpoint takes one more sync, and a VM's first flushes its disks. After a reboot, a volume with synced writes needs a checkpoint or `--discard`. | [Journal](../../journal/bugs/a-reboot-dropped-synced-writes.md) |
| Lost data | A reboot dropped work whose checkpoint was gone. | Fixed | `TestARebootKeepsWorkWhoseCheckpointIsGone` in `internal/agent` | After a reboot, the agent reads the catalog once for each plain volume with saved work, for up to 20 s in all. A volume whose checkpoint is gone then needs a checkpoint or `--discard`. | [Journal](../../journal/bugs/a-reboot-dropped-work-whose-checkpoint-was-gone.md) |
| Lost data | One layer vouched for others that were only in a copy of a bucket. | Fixed | `TestAnOlderUploadDoesNotVouchForACopy`, `TestOneBucketDoesNotVouchForACopyOfAnother` in `internal/store` | Above five nodes, seals share a PUT and a DELETE in each bucket. | [Journal](../../journal/bugs/one-layer-vouched-for-a-copy.md) |
| Lost data | A minority with a copy of the bucket outvoted witnesses that were slow. | Fixed | `TestChairs` and `TestWitnesses` in `internal/store` | Seals wait for peers that run but are late. | [Journal](../../journal/bugs/a-minority-outvoted-slow-witnesses.md) |
| Lost data | A late page of a namespace's deletion deleted a snapshot that was listed as left. | Fixed | `TestNoLatePageDeletesASnapshotThatWasListedAsLeft` in `test` | One more call for a page with a snapshot whose deletion was ever refused. | [Journal](../../journal/bugs/a-late-page-deleted-what-was-listed-as-left.md) |
| Lost data | Newly written bytes became pointers to an ancestor's damaged chunk. | Fixed | `TestBlocksThatAreWrittenAgainDoNotRestOnADamagedCopy` in `layer`; `TestACachedCopyDoesNotVouchForTheStore` in `volume/cache` | A build downloads the chunk of each block that it leaves to an ancestor, so a push of a whole file downloads its unchanged part. A silent store delays a build by 10 s for each ancestor. Not measured. | [Journal](../../journal/bugs/new-bytes-rested-on-a-damaged-copy.md) |
| Lost data | Nodes confirmed snapshots on a layer that a reader had found damaged. | Fixed | `TestAPushFailsOnDamageThatARestoreHasMet` in `test`; `TestASuspectIsJudgedOnlyByTheNodesOwnReads` in `internal/collector`; `TestAReadReportsWrongBytesFromTheStore` in `volume/cache` | A new field, `GetLayerRequest.suspect`. A failed read waits up to 2 s for its report, and the node reads the whole layer. | [Journal](../../journal/bugs/nodes-never-heard-of-damage-that-a-reader-met.md) |
| Lost data | A bare pin or add was answered before the bucket had it. Lost disks took the hold, and its layers were deleted. | Fixed | `TestOnlyATicketHolderIsAnsweredEarly` in `internal/shard` | With no ticket, a pin, add or release waits for a write to the bucket. | [Journal](../../journal/bugs/an-answered-hold-was-lost-without-a-ticket.md) |
| Lost data | A plain `gc resume` vouches for an unclean stop, and a held layer is deleted. | Fixed | `TestOnlyItsOwnFlagVouchesForAnUncleanStop` in `internal/shard` | Other resumes are refused until `--unclean-stop`. | [Journal](../../journal/bugs/a-plain-resume-vouched-for-an-unclean-stop.md) |
| Lost data | A waiting `gc resume --unclean-stop` vouches for a later crash. | Fixed | `TestAWaitingResumeVouchesForNoLaterCrash` in `client` | A resume from before a crashed shard has started must be run again. | [Journal](../../journal/bugs/a-waiting-resume-vouched-for-a-later-crash.md) |
| Lost data | `gc resume --restored` gives a host that the salvage has lost no time to return. | Fixed | `TestDeletionWaitsForTheHostsThatASalvageMayHaveLost` in `test` | 45 s after a salvage. | [Journal](../../journal/bugs/deletion-did-not-wait-for-a-host-that-a-salvage-had-lost.md) |
| Lost data | `gc pause` misses the shards that are added while it waits. | Fixed | `TestAPauseCoversTheShardsThatWereAddedWhileItWaited` in `test` | None. | [Journal](../../journal/bugs/a-pause-missed-the-shards-that-were-added-meanwhile.md) |
| Lost data | Containers share a holder, so one's fence ends another's holds. | Fixed | `TestContainersOfOneMachineShareNoHolder` in `test` | After 500 new containers, a credential can start 500 an hour, unless its quota is raised. | [Journal](../../journal/bugs/containers-shared-the-holder-of-their-commands.md) |
| Lost data | An earlier boot's suspect has a living host powered off long before `after`. | Fixed | `TestAnEarlierBootsSuspectDoesNotShortenTheWaitForItsMachine` in `internal/hosts` | None. | [Journal](../../journal/bugs/an-earlier-boots-suspect-powered-off-a-living-host.md) |
| Lost data | `release` ends a living host's hold if shard 0 does not answer. | Fixed | `TestAnothersHoldIsNotReleasedWhileShard0IsSilent` in `internal/server` | Releasing another's hold needs shard 0. | [Journal](../../journal/bugs/a-release-took-shard-0s-silence-for-a-dead-holder.md) |
| Lost data | A clone with the same identifiers fences its silent original. | Fixed | `TestACloneWithTheSameIdentifiersFencesNoSilentOriginal` in `internal/agent` | One small sync for each heartbeat, and one row for each agent every ten minutes. | [Journal](../../journal/bugs/a-clone-with-the-same-identifiers-fenced-its-original.md) |
| Lost data | The fence agent powers off a host whose credential has ended. | Fixed | `TestAHostWhoseCredentialIsRefusedIsNotPoweredOff` in `internal/hosts` | Such a host is fenced only by hand. | [Journal](../../journal/bugs/a-host-whose-credential-had-ended-was-powered-off.md) |
| Lost data | A push that could not fit emptied the trash. | Fixed | `TestTrash/ItOutlastsAFullQuota`, `TestTheTrashOutlastsAFullBucketAndCanBeEmptied` in `test` | A tenant at its quota must empty its trash. | [Journal](../../journal/bugs/a-push-that-could-not-fit-emptied-the-trash.md) |
| Lost data | A purge destroyed a snapshot in the trash although it had been refused, its successor was gone or its name had moved. | Fixed | `TestTrash` in `test`, and `TestARefusalIsKeptUntilItsSnapshotLeavesTheTrash` in `internal/shard` | Such a purge asks the shards that its conditions concern. | [Journal](../../journal/bugs/a-purge-from-the-trash-skipped-its-conditions.md) |
| Lost data | A refused deletion took effect later. | Fixed | `TestNoTryOfARefusedDeletionTakesEffect` in `internal/shard` | A refusal takes a write. | [Journal](../../journal/bugs/a-refused-deletion-took-effect-later.md) |
| Lost data | A late page of a namespace's deletion took a later name. | Fixed | `TestALatePageOfANamespacesDeletionTakesNoLaterName` in `test` | A listing of names for each snapshot. | [Journal](../../journal/bugs/a-late-page-of-a-namespaces-deletion-took-a-later-name.md) |
| Lost data | A repeated `copy` vouched for a damaged one. | Fixed | `TestCopy/DamagedCopy` in `test` | A copy reads its shared layers back. | [Journal](../../journal/bugs/a-repeated-copy-vouched-for-a-damaged-one.md) |
| Lost data | Nodes that have lost the first bucket do not object to a node on a copy. | Fixed | `TestNodesThatHaveLostTheFirstBucketObjectToACopyOfTheSecond` in `internal/store` | None. | [Journal](../../journal/bugs/an-outage-silenced-objections-to-a-copy.md) |
| Lost data | A minority of nodes confirmed layers in a copy of the bucket. | Fixed | `TestCommittees/NoMinorityVouchesForItselfByBeingQuicker` in `internal/store` | Above five nodes, seals share a poll of a majority. | [Journal](../../journal/bugs/a-minority-confirmed-layers-in-a-copy.md) |
| Lost data | A store that stopped checking checksums was believed. | Fixed | `TestAStoreThatStopsCheckingChecksumsSealsNothingWrong` in `test` | Seals share one small PUT. | [Journal](../../journal/bugs/a-store-that-stopped-checking-was-believed.md) |
| Lost data | A repeated grant got a hold that the Go SDK was releasing. | Fixed | `TestAGrantStaysUsedWhileItsAbandonedHoldIsReleased` in `client` | None. | [Journal](../../journal/bugs/a-repeated-grant-got-a-hold-that-was-being-released.md) |
| Lost data | Another reader made `attach` forget its VM. | Fixed | `TestAttach` in `test` | SIGTERM keeps a hold that was taken over. | [Journal](../../journal/bugs/another-reader-made-attach-forget-its-vm.md) |
| Lost data | `in_favour_of` trusted a checkpoint whose sandbox was about to go. | Fixed | `TestNothingGoesInFavourOfACheckpointWhoseSandboxGoesFirst`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention` | A listing reads one more row for each checkpoint, and a snapshot has four more fields in the API. | [Journal](../../journal/bugs/in-favour-of-trusted-a-doomed-checkpoint.md) |
| Lost data | A sandbox's creation succeeded, and kept an earlier and shorter life. | Fixed | `TestARepeatedCreationMakesTheSandboxLastAsAsked`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention` | A repeat under a new token moves the expiry, and raises `expiry_version`. | [Journal](../../journal/bugs/a-creation-kept-a-shorter-life.md) |
| Lost data | An `rm` that was cut off deleted a snapshot that had been undeleted meanwhile. | Fixed | `TestAnRmThatWasCutOffUndoesNoUndeletion` in `test` | After a change of leader, `rm` may refuse a snapshot that has just been undeleted. | [Journal](../../journal/bugs/a-delayed-rm-undid-an-undeletion.md) |
| Lost data | An undeleted checkpoint left its sandbox, and made a rule delete an unrelated push. | Fixed | `TestAnUndeletedCheckpointDisplacesNothingOutsideItsSandbox`, `TestANamedCheckpointThatOutlivesItsSandboxDisplacesNothing`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention` | Keep-last deletes a former checkpoint only in favour of its descendants. | [Journal](../../journal/bugs/an-undeleted-checkpoint-displaced-a-push.md) |
| Lost data | A rule deleted the checkpoints of a sandbox that was in the trash. | Fixed | `TestASandboxComesBackWithAllItsCheckpoints`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention` | Those checkpoints stay longer. The row of an undeleted sandbox has two more fields. | [Journal](../../journal/bugs/a-rule-emptied-a-trashed-sandbox.md) |
| Lost data | A squash that was cut off for a token window deleted its copy as well as the original. | Fixed | `TestTheLateRepeatOfASquashKeepsItsCopy` in `internal/tenancy/retention` | If somebody else deleted the original a token window earlier, the copy stays, as it does with no trash. | [Journal](../../journal/bugs/a-squash-deleted-its-own-copy.md) |
| Lost data | A new shard served before it had the settings, and ignored a least time in the trash. | Fixed | `TestANewShardKeepsTheLeastTimeInTheTrashFromItsStart` in `internal/tenancy/retention` | A shard's join takes one more call for each 256 accounts that have settings. | [Journal](../../journal/bugs/a-new-shard-lacked-the-least-time.md) |
| Lost data | A pause used up the 30 minutes in which a new rule deletes into the trash. | Fixed | `TestAPauseDoesNotUseUpANewRulesTrial`, `TestAMistakenPruneOrANewRuleCanBeUndone` in `internal/tenancy/retention` | One more row for each rule on each shard where it has deleted. A rule that seldom deletes uses the trash for its first 15 passes that do. Rules from before the upgrade get one more trial. | [Journal](../../journal/bugs/a-pause-used-up-a-rules-trial.md) |
| Lost data | `--abandoned-after` took a volume that saves with `--ttl` for dead. | Fixed | `TestABranchThatSavesWithExpiriesIsNotAbandoned` in `internal/tenancy/retention` | A pass may use a quarter more memory. If the writers of expiring snapshots do not fit in that, it deletes no abandoned branch. | [Journal](../../journal/bugs/a-live-branch-counted-as-abandoned.md) |
| Lost data | Keep-last deleted a good snapshot on a day-old reading of one that had been lost since. | Fixed | `TestARuleKeepsAsManyGoodSnapshotsAsItSays` in `internal/tenancy/retention` | Under `--keep-last N`, with a pass after each checkpoint, a layer is read up to N times instead of twice. | [Journal](../../journal/bugs/a-rule-trusted-an-old-reading.md) |
| Lost data | A repeated `salvage import` brought deleted copies back as the newest, and a rule deleted later work. | Fixed | `TestARepositoryOfFormat4IsImportedWhole` in `test` | A copy now has its old time, so a rule by age may delete it at once. `Publish` has the new field `created_unix_ms`. An import takes one fsync for each snapshot and name. | [Journal](../../journal/bugs/a-repeated-import-displaced-new-work.md) |
| Lost data | `gc dry-run` hid the trash and the sandboxes that a resume deletes. | Fixed | `TestADryRunNamesTheTrashAndTheSandboxesThatAreDue` in `test` | None. | [Journal](../../journal/bugs/a-dry-run-hid-the-trash.md) |
| Lost data | After a salvage, deletion did not wait for `attach HOLD`. | Fixed | `TestASalvageWaitsForAnAttachThatWasGivenItsHold` in `test` | `attach HOLD` registers the machine's holder and takes a ticket, in the background. | [Journal](../../journal/bugs/an-attach-of-a-hold-took-no-ticket.md) |
| Lost data | A hole in the log destroyed entries that were shipped before it. | Fixed | `TestAHoleKeepsWhatWasShippedBeforeIt` in `internal/shipper` | One more object for each hole. | [Journal](../../journal/bugs/a-hole-dropped-the-heads-entries.md) |
| Lost data | The runbook for two buckets lost the snapshots that it was to save. | Fixed | `TestASalvageTakesNoLogForWholeThatIsBehindItsOwnDisk` in `test` | A salvage with no flags copies and reads the node's own directory, if that has a catalog. | [Journal](../../journal/bugs/a-runbook-salvaged-the-wrong-log.md) |
| Lost data | A salvage that was not confirmed damaged a disk with a symbolic link. | Fixed | `TestASalvageWritesThroughNoLinkOnAnOldDisk` in `test` | None. | [Journal](../../journal/bugs/a-salvage-wrote-through-a-link.md) |
| Lost data | `salvage --disk` dropped a root key that only the disks had. | Fixed | `TestASalvageKeepsARootKeyThatOnlyTheDisksHave` in `test` | A disk whose root keys conflict with the bucket's is refused. | [Journal](../../journal/bugs/a-salvage-dropped-a-root-key.md) |
| Lost data | The only replica with a confirmed snapshot was erased for one bad byte. | Fixed | `TestADamagedReplicaOfAnotherGroupIsKept` in `internal/engine/raft` | A node may keep up to three more damaged replicas of each shard. | [Journal](../../journal/bugs/a-damaged-replica-was-not-kept.md) |
| Lost data | A head that lacks only the last publish replaces the last good disk. | Fixed | `TestAHeadThatLacksOnlyTheLastPublishDoesNotReplaceTheLastDisk` in `test` | With two replicas, or several and `wait_for_store = "always"`, one more commit before the answers to each write of the head. | [Journal](../../journal/bugs/a-slightly-old-head-replaced-the-last-disk.md) |
| Lost data | An upgraded shard confirms a push before its first base. | Fixed | `TestAnUpgradedShardConfirmsNothingBeforeItsFirstBase` in `test`, `TestAnUpgradedShardShipsNothingBeforeItsFirstBase` in `internal/shipper` | In the upgrade from 1eaaa134, a shard's calls get `unavailable` until its rows have been copied to the bucket. That takes a moment for a small shard, and can take minutes for a large one. | [Journal](../../journal/bugs/an-upgraded-shard-confirmed-before-its-first-base.md) |
| Lost data | After an upgrade on old disks, a confirmed snapshot is not found. | Fixed | `TestTheFirstReleaseIsUpgradedOnlyAfterACleanStop`, `TestOldDisksAreNotUpgradedAfterACrashThatHasLeftNoTraceOfAMove` and `TestUncleanUpgradeFromFormats8And9` in `test` | A crashed cluster of 1eaaa134 must be started once more before it is upgraded. A node's first start after that release copies its logs, and needs the bucket if no other node leads. | [Journal](../../journal/bugs/old-disks-were-upgraded-after-a-crash.md) |
| Lost data | An object of the log that gives only errors raises no alarm. | Fixed | `TestAnObjectThatGivesOnlyErrorsIsReportedAndReplaced`, `TestNeitherALongOutageNorAFewErrorsAreDamage` and `TestShortEpochsReadTheLogBackToo` in `internal/shipper` | A store that fails one object for a minute causes one more base. | [Journal](../../journal/bugs/a-log-that-gave-only-errors-raised-no-alarm.md) |
| Lost data | Suspend saved and killed another fork's VM. | Fixed | `TestTheFirecrackerOfAForkWithoutDisksIsNotTakenForItsSiblings` and `TestTheQEMUOfAForkWithoutDisksIsNotTakenForItsSiblings` in `internal/agent` | None. | [Journal](../../journal/bugs/suspend-took-another-forks-vm.md) |
| Lost data | A fork ran on its parent's drive. | Fixed | `TestAForkIsNotResumedOnItsParentsDrive` in `internal/agent` | Each attach that loads a VM makes one more request, and reads the process's descriptors. | [Journal](../../journal/bugs/a-fork-ran-on-its-parents-drive.md) |
| Lost data | Suspend killed a VM that had run since its capture. | Fixed | `TestASuspensionSavesWhatAQEMUDidDuringTheUpload` and `TestASuspensionSavesWhatAFirecrackerDidDuringTheUpload` in `internal/agent` | QEMU's monitor is taken for the whole suspension. A needless request to pause a Firecracker, or a signal, causes a second checkpoint. | [Journal](../../journal/bugs/suspend-killed-a-vm-that-had-run-since.md) |
| Lost data | A signal left an Async drive's requests out of a checkpoint. | Fixed | `TestAStateThatLacksADrivesRequestsIsTakenAgain` in `internal/agent` | The pause includes a look at Firecracker's descriptors. An untracked VM's second try is a full snapshot. | [Journal](../../journal/bugs/a-signal-left-a-drives-requests-unfinished.md) |
| Lost data | Before Linux 5.16, a signal still left an Async drive's requests out of a checkpoint. | Fixed | `TestAnUncollectedRequestShowsWhereTheKernelPrintsNoCounts`, `TestARingWhoseCountsCannotBeReadIsNotTakenForDrained` in `internal/agent/firecracker` | There, an agent that may not use io_uring refuses such a VM. | [Journal](../../journal/bugs/an-old-kernel-hid-a-drives-requests.md) |
| Lost data | After a stall, Firecracker's checkpoints had an earlier one's registers. | Fixed | `TestAFirecrackerWhoseProcessorsAnsweredLateIsNotSavedAgain` in `internal/agent` | Such a VM runs on, but only its disks can be saved. | [Journal](../../journal/bugs/a-stalled-firecracker-saved-old-registers.md) |
| Lost data | `salvage import` dropped chains that only a hold protected. | Fixed | `TestAChainThatOnlyAHoldProtectedIsImportedOnce` in `internal/salvage/format4` |  | [Journal](../../journal/bugs/an-import-dropped-what-only-a-hold-protected.md) |
| Lost data | A guest's fsync on Firecracker's default drive synced nothing. | Fixed | `TestWritesToADriveWithoutFlushesOutlastAReboot` in `internal/agent` | Each write to such a drive is synced: about 2,500 requests a second, against 28,000 with `Writeback`. | [Journal](../../journal/bugs/synced-writes-got-no-fsync.md) |
| Lost data | An asynchronous write with O_DIRECT and O_DSYNC was not synced. | Fixed | `TestAnAsynchronousWriteWithDsyncOutlastsAReboot` in `internal/agent` |  | [Journal](../../journal/bugs/synced-writes-got-no-fsync.md) |
| Lost data | A close or a reboot dropped a sandbox's volume whose head was known to be missing. | Fixed | `TestAVolumeStaysOpenIfItsSandboxsHeadIsLost` and `TestARebootKeepsAVolumeIfItsSandboxsHeadIsLost` in `internal/agent` | One request at the close, or 5 s in an outage. | [Journal](../../journal/bugs/known-damage-was-not-asked-about.md) |
| Lost data | A rollback or a new sandbox got a head on known damage. | Fixed | `TestNoSandboxGetsAHeadOnKnownDamage` in `test` | A false alarm holds up new sandboxes on its chain. | [Journal](../../journal/bugs/known-damage-was-not-asked-about.md) |
| Lost data | A push or a checkpoint was confirmed on an ancestor whose index only its cache had. | Fixed | `TestAPushDoesNotTrustItsCacheForAnAncestorsIndex` in `test`, `TestACheckpointFailsOnAnAncestorThatItHasFoundUnreadable` in `internal/agent` | A push reads each ancestor's index again. | [Journal](../../journal/bugs/known-damage-was-not-asked-about.md) |
| Lost data | A recovered volume could not be saved after an earlier --no-vm. | Fixed | `TestARecoveredVolumeNeedsNoMemoryThatItHadLeftOut` in `internal/agent` |  | [Journal](../../journal/bugs/recovered-volumes-could-not-be-saved.md) |
| Lost data | In a namespace that keeps about 130,000 snapshots with many different labels, `abandoned_after` deletes recent checkpoints of a running VM that has changed its labels. | Fixed | `TestAWriterIsFollowedAcrossLabelsIfTheFamiliesDoNotFitInMemory` in `internal/tenancy/retention` | If a writer there changes its labels, or there are over a million writers, a pass lists the namespace once more for each 45,000 snapshots. Up to 32 MiB more for a pass. | [Journal](../../journal/bugs/a-division-by-labels-cut-living-branches.md) |
| Lost data | A copy of the bucket did not reach the time of its backup. | Fixed | `TestACopyOfABusyBucketReachesTheTimeOfItsBackup` in `test` | `backup take` writes a segment and two more heads on each shard. | [Journal](../../journal/bugs/a-copy-of-the-bucket-missed-its-backups-time.md) |
| Lost data | A salvage ignored its own disk when the log was not whole. | Fixed | `TestASalvageTakesNoDamagedLogThatIsBehindItsOwnDisk` in `test` | To salvage a damaged log beside a better disk, give `--disk`, `--to` or an empty `dir`. | [Journal](../../journal/bugs/salvage-ignored-its-own-disk.md) |
| Lost data | A salvage destroyed the end of a log whose root key was lost, so finding the key did not bring it back. | Fixed | `TestASalvageKeepsTheEndOfALogWhoseKeyIsFoundLater` in `test` | One more object for each such shard. | [Journal](../../journal/bugs/a-salvage-destroyed-a-head-that-it-could-not-open.md) |
| Lost data | A revert was missed against a node that had been cut off. | Fixed | `TestALapseIsFoundAgainstANodeThatWasCutOffDuringAnEarlierOne` and `TestALapseIsFoundAgainstANodeThatOnlyOthersHadReached` in `internal/engine/raft/cluster/gossip` | A roster has an uptime for each live node. One long pause of a VM may count as several lapses. | [Journal](../../journal/bugs/a-revert-was-missed-against-a-cut-off-node.md) |
| Lost data | The automatic fence of such a holder ended a new hold. | Fixed | None. That fence was undone. | The leak is back. | [Journal](../../journal/bugs/commands-fill-the-quota-of-holders.md) |
| Lost data | A command's own fence of its holder ended a new hold. | Fixed | `TestACommandThatEndsSparesANewHoldOfItsHolder` in `test` | Such a holder counts for a minute more, and stays if its last report is lost. | [Journal](../../journal/bugs/a-command-fenced-its-holder-by-a-listing.md) |
| Wrong answer | A read of a volume's `state` during a checkpoint with `--no-vm` could get wrong bytes. | Fixed | `TestKeepingTheStateUndoesNoWrite` in `internal/agent` | Such a read waits for the file's copy. | [Journal](../../journal/bugs/a-failed-checkpoint-without-the-vm-removed-its-state.md#a-read-beside-the-copy) |
| Wrong answer | The example scheduler's `fork` succeeded if an unrelated sandbox had the name. | Fixed | `TestARepeatedForkTakesNoOtherSandboxForItsOwn` in `internal/agent` | None. | [Journal](../../journal/bugs/the-example-schedulers-fork-took-any-sandbox-for-its-own.md) |
| Wrong answer | A shard that loses a forward answers a repeated add afresh, and leaves a hold on the other shard. That is left under `wait_for_store = "never"`. | Fixed | `TestATicketHoldersForwardOutlivesARecovery` in `internal/shard` | `wait_for_store = "never"` is gone. | [Journal](../../journal/bugs/a-lost-forward-leaves-a-hold.md) |
| Wrong answer | After a reboot, the example scheduler's `run` returned the last boot's dead volume. | Fixed | `TestARunAfterARebootReturnsNoDeadVolume` in `internal/agent` | None. | [Journal](../../journal/bugs/the-example-scheduler-ran-a-dead-volume.md) |
| Wrong answer | A VM that shared a volume's read-only drive was saved as that volume's, and killed. | Fixed | `TestAVMThatSharesAVolumesDriveIsNotTakenForItsOwn` in `internal/agent` | None. | [Journal](../../journal/bugs/a-shared-drives-reader-was-overlooked.md) |
| Wrong answer | After a recovery, a fork of a volume that had just been extended got `not_granted`. | Fixed | `TestAForkIsGrantedAfterItsOriginalsExtensionWasLost` in `internal/agent` | None. | [Journal](../../journal/bugs/a-fork-cited-a-lost-extension.md) |
| Wrong answer | A checkpoint resumes a VM that its owner has paused meanwhile. | Fixed | `TestAQEMUThatItsOwnerStopsDuringACaptureStaysStopped`, `TestAFirecrackerThatItsOwnerPausesDuringACaptureStaysPaused`, `TestTheOwnersPauseDuringACaptureIsKept` in `internal/agent` | The owner's requests wait during a capture. Where the agent cannot hold the VMM, the owner must use `volume pause`. | [Journal](../../journal/bugs/a-checkpoint-undoes-the-owners-pause.md) |
| Wrong answer | One token can pin two snapshots on two shards, with no `token_mismatch`. | Open | `TestATokenThatHasPinnedOnOneShardIsRefusedOnAnother` in `test` |  | [Journal](../../journal/bugs/one-token-serves-two-shards.md) |
| Wrong answer | With PostgreSQL, a node that reaches no leader said that it was ready. | Fixed | `TestANodeThatReachesNoLeaderIsNotReady` in `internal/server` | None. | [Journal](../../journal/bugs/a-node-that-is-cut-off-says-it-is-ready.md) |
| Wrong answer | A late `SetName` that was not begun, from a fast clock, replaces a name that came back. | Fixed | `TestALateSwapFromAFastClockLeavesANameThatCameBack` in `internal/tenancy/retention` | For five minutes after a name has come back, a swap needs `BeginChange`. | [Journal](../../journal/bugs/a-late-swap-replaces-a-name-that-came-back.md) |
| Wrong answer | A repeated checkpoint with no `id` saves a later volume of its name. | Fixed | `TestACheckpointsTokenMakesOneSnapshotThoughItsNameIsOpenedAgain` in `internal/agent` | A token that is used again for a name needs the `id`. | [Journal](../../journal/bugs/a-checkpoints-token-reaches-a-later-volume.md) |
| Wrong answer | A wrong socket saved and killed another volume's unattached VM, if its only drive was shared. | Fixed | `TestAnUnattachedVMThatOnlyReadsAnotherVolumeIsNotTakenForAVolumesOwn` in `internal/agent` | Such a VM cannot be saved. | [Journal](../../journal/bugs/a-wrong-socket-killed-an-unattached-vm.md) |
| Wrong answer | A wrong socket is accepted if its VM is unattached and has no drive. | Fixed | `TestAnUnattachedVMWithNoDriveIsNotTakenForAVolumesOwn` in `internal/agent` | Such a VM must be attached. | [Journal](../../journal/bugs/a-wrong-socket-killed-an-unattached-vm.md) |
| Wrong answer | A close took a read-only drive from a running QEMU, or persistent memory from a Firecracker. | Fixed | `TestAVolumeIsNotClosedUnderAQEMUThatReadsItsDrive`, `TestAVolumeIsNotClosedUnderAVMThatOnlyMapsItsFile` in `internal/agent` | A close may look at every process. | [Journal](../../journal/bugs/readers-of-another-volume-were-misjudged.md) |
| Wrong answer | After a reboot, the advised `--as-is` saved a VMM's `state` beside a newer disk if no file was called `memory`. | Fixed | `TestARescueLeavesNoOutdatedVMToResume` in `internal/agent` | The file is renamed even if the VM was saved after the last write. | [Journal](../../journal/bugs/a-rescue-guessed-from-names.md) |
| Wrong answer | If the leader changes during a deletion that began just after an undeletion, the deletion can get `snapshot_undeleted`. | Fixed | `TestADeletionAfterAnUndeletionSucceedsUnderANewLeader` in `internal/tenancy/retention` | Its user must give the count. | [Journal](../../journal/bugs/a-new-leader-refused-a-deletion-after-an-undeletion.md) |
| Wrong answer | Replaced nodes gave stale answers to `ListSuspects`, `GetCollector` and `why`, and called holders silent. | Fixed | `TestNoReadPassesForCurrentWithoutTheLease` in `test` | No suspects are listed while the bucket is down. | [Journal](../../journal/bugs/replaced-nodes-answered-an-operators-reads.md) |
| Wrong answer | With two fast clocks, the duplicate of a lost pin got another hold. | Fixed | `TestTwoFastClocksGetALostPinNoOtherAnswer` in `test` | Earlier agents' pins wait for the bucket if the store's clock is a second behind. | [Journal](../../journal/bugs/a-lost-pins-duplicate-got-another-answer.md) |
| Wrong answer | A repeated prune that ran out of time called its deletions `spared`. | Fixed | `TestARepeatedPruneThatRunsOutOfTimeCallsNoDeletedSnapshotSpared` in `internal/tenancy/retention` | One more look-up after the 40 s. | [Journal](../../journal/bugs/a-prune-called-its-deletions-spared.md) |
| Wrong answer | After a close on a full disk, a repeated open made a second volume. | Fixed | `TestACloseOnAFullDiskStillSpendsTheOpensToken` in `internal/agent` | None. | [Journal](../../journal/bugs/a-repeated-open-made-a-second-volume.md) |
| Wrong answer | `agent warm` on a full disk reports bytes that it has not cached. | Fixed | `TestWarmingAdmitsWhatAFullDiskLeftOut` in `internal/agent` |  | [Journal](../../journal/bugs/warming-counted-what-the-cache-had-refused.md) |
| Wrong answer | In Python and TypeScript, a repeat of `sandboxes.create` gets `token_mismatch` if the template's name has moved, though it made the sandbox. | Fixed | `TestACreationIsRepeatedAfterItsTemplatesNameHasMoved` in `test/sdk` |  | [Journal](../../journal/bugs/a-repeated-creation-resolved-its-name-again.md) |
| Wrong answer | `AddLayers` with `beside`, on a parent that is not yet sealed, gets `layer_condemned`, and during `gc pause` that sticks. | Fixed | `TestAParentThatWasNotYetSealedIsNotCalledCondemned` in `test` | None. | [Journal](../../journal/bugs/an-open-parent-was-called-condemned.md) |
| Wrong answer | After an outage, a repeated deletion can get `snapshot_undeleted` for an undeletion from before it began. | Fixed | `TestAnUndeletionAgesAfterAnEarlierOutage` in `test`, `TestAnUndeletionsAgeIsNeverTooLong` in `internal/tenancy/retention` | 8 KiB of memory for each shard. | [Journal](../../journal/bugs/an-undeletion-did-not-age.md) |
| Wrong answer | A tenant's repeat of a deletion gets `not_found` once the deletion is forgotten. | Fixed | `TestATenantMayRepeatADeletionThatIsForgotten` and `TestATenantCannotTellWhichSnapshotsExist` in `test` | A tenant's deletion of a wrong ID, or of a snapshot that it may not read, gets `unknown` and no error. The snapshot stays. | [Journal](../../journal/bugs/a-tenants-late-repeat-of-a-deletion-got-not-found.md) |
| Wrong answer | After a rollback of bucket and disks, an old cursor is accepted, and skips events. | Fixed | `TestACursorOfALostHistorySkipsNoEvents` in `test` | Longer cursors. | [Journal](../../journal/bugs/a-cursor-of-a-lost-history-skipped-events.md) |
| Wrong answer | `doctor` passes a store that ignores `If-Match` on a missing key, where a deleted ownership record goes unnoticed. | Fixed | `TestDoctorFailsAStoreThatIgnoresIfMatchOnAMissingKey` in `test`, `TestADeletedObjectIsNotReplacedOnAStoreThatWouldAllowIt` in `internal/store/s3` | One PUT at a node's start and each half hour. On such a store, one HEAD for each write of a record. | [Journal](../../journal/bugs/a-deleted-record-was-written-again-unnoticed.md) |
| Wrong answer | `doctor` sees only the last transition of a lifecycle rule. | Fixed | `TestEveryTransitionOfARuleIsChecked` in `internal/store/s3` |  | [Journal](../../journal/bugs/doctor-saw-only-a-rules-last-transition.md) |
| Wrong answer | `doctor` takes a refusal, an error or a second page about archive tiers for "none". | Fixed | `TestAnUnansweredQuestionAboutArchiveTiersIsNoPass` in `internal/store/s3` | `doctor` fails for a role without `s3:GetIntelligentTieringConfiguration`, if a rule uses that class. | [Journal](../../journal/bugs/no-answer-about-archive-tiers-counted-as-none.md) |
| Wrong answer | A restart makes a node forget `bucket_ignores_conditions`, and rely on that store again. | Fixed | `TestARestartedNodeRemembersThatTwoConditionalWritesWon` in `test` |  | [Journal](../../journal/bugs/a-restart-forgot-an-unfit-store.md) |
| Wrong answer | Of two `quota set` commands that run at once, one can undo the other's limit. | Fixed | `TestSettingOneLimitOfAQuotaUndoesNoOther` in `test` |  | [Journal](../../journal/bugs/one-limit-of-a-quota-undid-another.md) |
| Wrong answer | With fewer founders than replicas, `node may-stop` allows a stop that takes the majority. | Fixed | `TestMayStopCountsTheVotersOfAClusterThatHasGrown` in `test` | None. | [Journal](../../journal/bugs/may-stop-allowed-a-stop-that-took-the-majority.md) |
| Wrong answer | Beside a dead node, `node may-stop` says yes as soon as another stalls. | Fixed | `TestMayStopGoesOnRefusingWhenAnotherNodeStalls` in `test` | Turning a cluster off node by node waits a minute on the last ones too. | [Journal](../../journal/bugs/may-stop-allowed-a-stop-that-took-the-majority.md) |
| Wrong answer | For 10 s after a node's disk hangs, `node may-stop` still counts on it. | Fixed | `TestAReplicaWhoseLogHangsIsNotReady` in `internal/engine/raft` | `status` complains while one write has taken over 0.5 s. | [Journal](../../journal/bugs/may-stop-allowed-a-stop-that-took-the-majority.md) |
| Wrong answer | An API key that is made just after `keys add-root` can have the old root key. | Fixed | `TestAKeyThatIsMadeAfterANewRootOutlivesTheOldRoot` in `test` | One more read for each new key. No key is made while the bucket's keyring is damaged. | [Journal](../../journal/bugs/a-new-api-key-got-the-old-root-key.md) |
| Wrong answer | With the stores in the wrong order, `doctor` passes and `backup list` shows nothing. | Fixed | `TestToolsRefuseStoresInTheWrongOrder` in `test` | `backup list` needs every bucket to answer. | [Journal](../../journal/bugs/tools-accepted-stores-in-the-wrong-order.md) |
| Wrong answer | A late `volume extend` with an older grant replaces a newer one, so saving stops early. | Fixed | `TestALateRenewalDoesNotShortenTheGrant` in `internal/agent` | A grant that was signed before the volume's present one is refused. | [Journal](../../journal/bugs/a-late-renewal-shortened-the-grant.md) |
| Wrong answer | After a lost reply, the SDKs' `prune` leaves out snapshots that it has deleted. | Fixed | `TestAPruneHidesNoDeletionAfterALostReply` in `test/sdk` | Two calls for each page. | [Journal](../../journal/bugs/a-prune-hid-its-deletions-after-a-lost-reply.md) |
| Wrong answer | After a reboot, a volume's files could be older than an acknowledged checkpoint. | Fixed | `TestRecoveredFilesAreNoOlderThanAnAcknowledgedCheckpoint` in `internal/agent/volume` | On a volume that has ever been synced, a checkpoint with a token also syncs the disks' other writes. That was not measured. | [Journal](../../journal/bugs/recovered-files-were-older-than-a-receipt.md) |
| Wrong answer | After a reboot, suspend named a snapshot older than the last checkpoint. | Fixed | `TestARebootKeepsOnlyTheAnswersThatAreStillRight` in `internal/agent` | One more sync of the volume's record for each suspension. | [Journal](../../journal/bugs/suspend-named-an-old-snapshot-after-a-reboot.md) |
| Wrong answer | Suspend named a checkpoint that was not the last. | Fixed | `TestASuspensionNamesOnlyTheLastCheckpoint` in `internal/agent` | Such a suspension fails, and must be repeated. | [Journal](../../journal/bugs/suspend-named-a-checkpoint-that-was-not-the-last.md) |
| Wrong answer | A close ignored a checkpoint that was under way, so a removed file came back. | Fixed | `TestACloseWaitsForTheOutcomeOfACheckpoint` in `internal/agent/volume` | Such a close waits for up to 20 s, and then fails with `unavailable`. | [Journal](../../journal/bugs/a-close-ignored-a-checkpoint-under-way.md) |
| Wrong answer | A fenced host denied its own checkpoint. | Fixed | `TestAFencedHostStillAnswersForItsCheckpoints` in `internal/agent` | None. | [Journal](../../journal/bugs/a-fenced-host-denied-its-checkpoint.md) |
| Wrong answer | After a close, a repeated open made a second volume. | Fixed | `TestAnOpensTokenMakesOneVolume` in `internal/agent` | A close syncs one more directory, and leaves a link, which takes an inode for a day. | [Journal](../../journal/bugs/a-repeated-open-made-a-second-volume.md) |
| Wrong answer | A reboot forgot a closed volume's tokens. | Fixed | `TestARebootKeepsOnlyTheAnswersThatAreStillRight` in `internal/agent` | One more sync when a volume with tokens is closed. | [Journal](../../journal/bugs/a-reboot-forgot-a-closed-volumes-tokens.md) |
| Wrong answer | A reboot dropped a volume with unsaved mapped stores as if it had been saved. | Fixed | `TestARebootListsAVolumeThatMayHaveLostMappedStores` in `internal/agent` | After a crash, the volume of every VM that was running must be closed, even if it had written nothing. | [Journal](../../journal/bugs/a-reboot-hid-lost-mapped-stores.md) |
| Wrong answer | A fork could not be copied once its source was deleted. | Fixed | `TestASandboxIsCopiedAfterItsSourceIsDeleted` in `test` | That copy lacks the source's labels. | [Journal](../../journal/bugs/a-forks-head-could-not-be-copied.md) |
| Wrong answer | `import --platform` took another variant's image. | Fixed | `TestTheNearestVariantIsChosenInAnyOrder` in `internal/image` | None. | [Journal](../../journal/bugs/an-import-took-another-variant.md) |
| Wrong answer | `import` confirmed a damaged configuration from a Docker archive. | Fixed | `TestADockerArchivesConfigurationMustMatchItsName` in `internal/image` | None. | [Journal](../../journal/bugs/an-import-confirmed-a-damaged-configuration.md) |
| Wrong answer | `import` changed files through a link that the same layer hid. | Fixed | `TestALayerCannotUseALinkThatItHides` in `internal/image` | Such a layer must be packed again. | [Journal](../../journal/bugs/a-layer-wrote-through-a-link-that-it-hid.md) |
| Wrong answer | An import's root, hard links and overlay marks differed from a container's. | Fixed | `TestAttributesAreThoseThatAContainerSees` in `internal/image` | New imports share no layers with earlier ones, since a stage's bytes changed. | [Journal](../../journal/bugs/an-imports-attributes-differed-from-a-containers.md) |
| Wrong answer | `push --diff` of a preallocated file confirmed zeros for a hole. | Fixed | `TestFilesOfTwoMomentsAreNotMixed` in `test` | A preallocated diff is refused. A diff's extents are listed three more times. | [Journal](../../journal/bugs/a-push-filled-a-preallocated-diffs-hole.md) |
| Wrong answer | `push --diff` believed the holes of a file system with large pages. | Fixed | `TestFilesOfTwoMomentsAreNotMixed` in `test` | A diff is refused on a file system that fails the trial, or allows none. | [Journal](../../journal/bugs/a-diff-in-huge-pages-zeroed-its-neighbours.md) |
| Wrong answer | An earlier `push --diff` of a volume's file kept old bytes where zeros were written. | Fixed | `TestZerosAreHolesOnlyForReadersThatAsk` in `internal/agent` | By default, `cp` reads a volume's zeros. | [Journal](../../journal/bugs/a-volumes-zeros-passed-for-unchanged.md) |
| Wrong answer | `cp` into `memory.diff` kept the old memory in its holes. | Fixed | `TestOnlyAFirecrackerMayEmptyAMemoryDiff` in `internal/agent` | Others must write it in place. So must a Firecracker that the agent cannot see, when it is saved by hand. | [Journal](../../journal/bugs/a-copy-into-the-memory-diff-kept-old-pages.md) |
| Wrong answer | A checkpoint paired a compressed state with a newer disk. | Fixed | `TestAnUnknownFileBesideAGuestsDiskMayBeItsState` in `internal/agent` | A binary file of no known format beside a guest's disk needs `--as-is`. | [Journal](../../journal/bugs/a-checkpoint-paired-a-packed-state-with-a-newer-disk.md) |
| Wrong answer | `push --parent` put a newer disk under a compressed state. | Fixed | `TestFilesOfTwoMomentsAreNotMixed` in `test` | A binary file of no known format beside a guest's disk needs `--as-is`. | [Journal](../../journal/bugs/a-push-put-a-newer-disk-under-a-packed-state.md) |
| Wrong answer | A restore of named files put a disk beside another snapshot's saved VM. | Fixed | `TestFilesOfTwoMomentsAreNotMixed` in `test` | The second step of a restore downloads the first step's files again, unless it has `--as-is`. | [Journal](../../journal/bugs/a-restore-by-name-mixed-two-vms.md) |
| Wrong answer | Two restores into one directory left files of both snapshots. | Fixed | `TestFilesOfTwoMomentsAreNotMixed` in `test` | Restores into one directory take turns. | [Journal](../../journal/bugs/two-restores-mixed-their-files.md) |
| Wrong answer | A push mixed the files from before and after a restore. | Fixed | `TestInputsAreOpenedAsOfOneMoment` in `files` | None. | [Journal](../../journal/bugs/a-push-mixed-the-files-of-two-restores.md) |
| Wrong answer | The agent ignored a misspelt JSON field. | Fixed | `TestTheAgentRefusesUnknownJSONFields` in `internal/agent` | A request with an unknown field is refused. | [Journal](../../journal/bugs/the-agent-ignored-unknown-json-fields.md) |
| Wrong answer | After a recovery, two hosts were both told that they had opened one sandbox. | Fixed | `TestNoAnswerShowsAPlaceThatTheBucketLacks` in `internal/shard` | Opens and closes wait for a write to the bucket. | [Journal](../../journal/bugs/two-hosts-opened-one-sandbox.md) |
| Wrong answer | In a doubt, a listing lacked a lost hold, and claimed to be whole. | Fixed | `TestAListingOfHoldsInADoubtDoesNotClaimToBeWhole` in `test` | None. | [Journal](../../journal/bugs/a-listing-in-a-doubt-claimed-to-be-whole.md) |
| Wrong answer | Nodes that a recovery had replaced gave stale names, and pins of deleted snapshots. | Fixed | `TestNodesThatAreCutOffFromTheBucketServeOnlyRunningVMs` in `test` | Pins and reads stop within 2.5 s of an outage of the bucket. | [Journal](../../journal/bugs/deposed-nodes-went-on-answering.md) |
| Wrong answer | `gc resume --restored` ends an alarm's pause. | Fixed | `TestOnlyItsOwnFlagEndsAnAlarm` in `internal/shard` | None. | [Journal](../../journal/bugs/the-flag-for-a-salvage-ended-an-alarm.md) |
| Wrong answer | `fsck` believed a stale denial. | Fixed | `TestASlowDenialDoesNotUndoALaterReading` in `internal/collector` | A scan may ask twice. | [Journal](../../journal/bugs/fsck-believed-a-stale-denial.md) |
| Wrong answer | A silent shard cost both the upload and the trash. | Fixed | `TestTrash/ItOutlastsAFullQuota` in `test` | None. | [Journal](../../journal/bugs/a-silent-shard-cost-both-the-upload-and-the-trash.md) |
| Wrong answer | A spared deletion hid its names. | Fixed | `TestANameStandsUntilItsSnapshotIsDeleted` in `internal/shard` | Those names need their snapshot's shard meanwhile. | [Journal](../../journal/bugs/a-spared-deletion-hid-its-names.md) |
| Wrong answer | A deleted name resolved from its copies. | Fixed | `TestADeletionWithNamesWithdrawsTheirCopies` in `internal/shard` | Such a deletion needs shard 1 or 2. | [Journal](../../journal/bugs/a-deleted-name-resolved-from-its-copies.md) |
| Wrong answer | `namespace delete` left snapshots in silence. | Fixed | `TestANamespacesDeletionLeavesNothingInSilence` in `test` | A listing of names for each checkpoint. | [Journal](../../journal/bugs/namespace-delete-left-snapshots-in-silence.md) |
| Wrong answer | After a quiet minute, room that `rm --now` has freed is still refused with `quota_exceeded`. | Fixed | `TestAChangeWhoseAnswerWaitsForTheBucketWakesItsShard` in `internal/shard` | A shard stays awake while durable callers write. | [Journal](../../journal/bugs/freed-room-was-still-refused.md) |
| Wrong answer | A salvage did not report trashed snapshots that are not whole, and `undelete` confirmed them. | Fixed | `TestASnapshotThatLacksALayerIsNotUndeleted` in `internal/tenancy/retention`, `TestASalvageReportsATrashedSnapshotThatIsNotWhole` in `internal/catalog/mend` | None. | [Journal](../../journal/bugs/a-salvage-overlooked-the-trash.md) |
| Wrong answer | A fork could not be restored or warmed once a rule had deleted the checkpoint that it starts from. | Fixed | `TestASandboxIsRestoredAfterItsSourceIsDeleted` in `test`, `TestASandboxIsWarmedAfterItsSourceIsDeleted` in `internal/agent` | Two new fields, `Sandbox.base_layer` and `PinRequest.cited_sandbox`. Such a pin waits for the bucket. Before a sandbox's first checkpoint, `sandbox get` makes one more call. | [Journal](../../journal/bugs/a-forks-head-could-not-be-restored.md) |
| Wrong answer | A moved bucket hid the times to which a salvage can go back. | Fixed | `TestACopyOfTheBucketKeepsItsPast` in `test` | A base's manifest records its time. A salvage to a time reads the manifest of each later base. | [Journal](../../journal/bugs/a-moved-bucket-hid-its-past.md) |
| Wrong answer | `backup list` hid the times before a shard was added. | Fixed | `TestAddingAShardHidesNoEarlierTime` in `test` | `backup list` lists each whole log, and reads part of shard 0's oldest base. | [Journal](../../journal/bugs/a-new-shard-hid-earlier-times.md) |
| Wrong answer | A shard that has lost its disks, its head and its mark is founded again. | Fixed | `TestAShardThatHasLostItsMarkTooIsNotFoundedAgain` in `test` | One more listing whenever a node asks whether a new shard has served. | [Journal](../../journal/bugs/a-shard-that-lost-its-mark-too-was-founded-again.md) |
| Wrong answer | `salvage --to` loses the opens of sandboxes without a word. | Fixed | `TestASalvageToATimeTellsOfLaterDamageOnEveryShard` in `test`, `TestAVolumeSaysThatASalvageHasLostItsOpen` in `internal/agent` | One call for each open sandbox after a salvage. | [Journal](../../journal/bugs/a-salvage-lost-opens-in-silence.md) |
| Wrong answer | `node may-stop` allows the stop of the only node that can lead a shard. | Fixed | `TestTheOnlyNodeThatCanLeadAShardMayNotStop` in `internal/cli`, `TestLosingOneNodeStopsNoShardDuringAnUpgrade` in `test` | None. | [Journal](../../journal/bugs/may-stop-let-the-only-upgraded-node-go.md) |
| Wrong answer | A Firecracker was saved in the middle of an instruction. | Fixed | `TestAFirecrackerIsSavedOnlyBetweenInstructions` in `internal/agent` | The pause includes a read of Firecracker's mappings. Before 1.19.0, a VM that its owner has paused in such an access must be resumed before it can be saved. | [Journal](../../journal/bugs/a-firecracker-was-saved-within-an-instruction.md) |
| Wrong answer | A schedule silently skipped an attached Firecracker. | Fixed | `TestAScheduleSavesAnAttachedFirecrackerThatItDoesNotName` in `internal/agent` | None. | [Journal](../../journal/bugs/a-schedule-skipped-an-attached-firecracker.md) |
| Wrong answer | A hole, a truncation or a mapped store paired an unknown state with a newer disk. | Fixed | `TestNoKindOfChangePairsAnUnknownStateWithANewerDisk` in `internal/agent` | More checkpoints need `--as-is`. | [Journal](../../journal/bugs/a-checkpoint-paired-a-packed-state-with-a-newer-disk.md) |
| Wrong answer | The advice for a recovered volume skipped the check for a saved VM, or dropped its state in silence. | Fixed | `TestTheAdviceAfterARebootNeitherDropsNorOutdatesASavedVM` in `internal/agent` | None. | [Journal](../../journal/bugs/a-checkpoint-paired-a-packed-state-with-a-newer-disk.md) |
| Wrong answer | After a reload, a repeated open of a sandbox got `sandbox_taken` for its own first try. | Fixed | `TestAnOpenThatARestartCutsShortDoesNotRefuseItsRepeat` in `internal/agent` | An open waits for its host's earlier close of that sandbox. | [Journal](../../journal/bugs/an-open-was-refused-for-its-own-first-try.md) |
| Wrong answer | An open that ended with `token_expired` kept the writer's place. | Fixed | `TestAnExpiredOpenKeepsItsPlaceOnlyIfItWasAnswered` in `internal/shard` | One more commit and wait for the bucket in an open whose template is on another shard, and two fields in row format 12. | [Journal](../../journal/bugs/an-expired-open-kept-its-place.md) |
| Wrong answer | The advice after a reboot saved an unmapped VM beside a newer disk. | Fixed | `TestTheAdviceAfterARebootLeavesOutAnUnmappedVMThatIsOutdated` in `internal/agent` |  | [Journal](../../journal/bugs/recovered-volumes-could-not-be-saved.md) |
| Wrong answer | `gc resume --alarm` hid and blocked snapshots that restore whole. | Fixed | `TestADismissedAlarmHidesAndBlocksNothing` in `test` |  | [Journal](../../journal/bugs/known-damage-was-not-asked-about.md) |
| Wrong answer | After a recovery, a ticket holder's duplicate of a lost pin got another answer. | Fixed | `TestADuplicateOfALostPinGetsNoOtherAnswer` in `test` | Outside the Go SDK, such a pin waits for its ticket's answer. | [Journal](../../journal/bugs/a-lost-pins-duplicate-got-another-answer.md) |
| Wrong answer | A retry of `CreateApiKey` made a second key. | Fixed | `TestARepeatedRequestForAnAPIKeyMakesOnlyOne` in `test` | None. | [Journal](../../journal/bugs/a-retry-made-a-second-api-key.md) |
| Wrong answer | `rm` says "deleted" of a snapshot that its credential cannot read, and that stays. | Fixed | `TestRmDoesNotCallASnapshotDeletedThatItsKeyCannotRead` in `test` | None. | [Journal](../../journal/bugs/rm-called-an-unreadable-snapshot-deleted.md) |
| Wrong answer | After a lost reply, a prune of a very large family calls its own deletions `spared`. | Fixed | `TestARepeatedPruneOfALargeFamilyCallsNoDeletedSnapshotSpared` in `internal/tenancy/retention` | With `only`, `incomplete` is set only if time runs out. | [Journal](../../journal/bugs/a-prune-called-its-deletions-spared.md) |
| Wrong answer | `gc status` said paused while the collector ran. | Fixed | `TestTheCollectorIsNotShownAsPausedUnlessTheBucketConfirmsIt` in `test` | While the bucket is down, `gc status` takes up to 3 s and exits with 1, and `DryRunMark` fails. | [Journal](../../journal/bugs/gc-status-showed-a-pause-that-had-ended.md) |
| Wrong answer | The scrub hid a full bucket. | Fixed | `TestTheScrubDoesNotHideAFullBucket` in `internal/store` | None. | [Journal](../../journal/bugs/the-scrub-hid-a-full-bucket.md) |
| Wrong answer | A full bucket deleted the times to go back to. | Fixed | `TestAFullBucketKeepsTheTimesToGoBackTo` in `internal/shipper` | In a bucket that stays full and busy, the log uses up the ballast sooner, and pins and restores then wait for room. | [Journal](../../journal/bugs/a-full-bucket-deleted-the-times-to-go-back-to.md) |
| Wrong answer | A size such as `1,5GiB` is read as 15 GiB. | Fixed | `TestASizeWithACommaIsRefused` in `internal/cli` | `1,024MiB` is refused too. | [Journal](../../journal/bugs/a-comma-in-a-size-was-dropped.md) |
| Wrong answer | `status` says that all is well with no shards, and `fsck`, `backup take`, `audit` and `gc` leave out the shards that their node has not heard of. | Fixed | `TestCommandsCoverTheShardsThatTheirNodeHasNotHeardOf` and `TestStatusIsNotWellIfItsNodeHasNotHeardOfEveryShard` in `test` | One more call for each of those commands. | [Journal](../../journal/bugs/commands-believed-one-nodes-count-of-shards.md) |
| Wrong answer | The repeat of an open with a snapshot's grant gets a final `not_granted` if the first try was cut short while it read indexes. | Fixed | `TestAGrantOutlivesAnOpenThatIsCutShortWhileItReadsIndexes` in `internal/agent` | The hold of such an open lasts for another 30 s if nobody repeats it. | [Journal](../../journal/bugs/an-interrupted-open-used-up-its-grant.md) |
| Wrong answer | A volume whose writes a reboot had taken was closed as if it were saved. | Fixed | `TestAVolumeThatARebootHasRobbedOfWritesIsNotClosedAsIfSaved` in `internal/agent` | Such a close needs `--discard`. | [Journal](../../journal/bugs/synced-writes-got-no-fsync.md) |
| Wrong answer | During the upgrade from cb26539d, `node may-stop` allows a stop that takes a grown cluster's majority. | Fixed | `TestWithoutAListOfVotersEachSilentNodeMayBeOne` in `internal/cli` | When a node of cb26539d answers, a silent node counts as a voter even if it is none. | [Journal](../../journal/bugs/may-stop-allowed-a-stop-that-took-the-majority.md) |
| Wrong answer | A repeated `Publish` of a Go `Draft` made a second snapshot, once the first was deleted and its token had expired. | Fixed | `TestARepeatedPublishBringsNoDeletedSnapshotBack` in `test` | A Draft whose layers are sealed keeps an expired token. | [Journal](../../journal/bugs/a-repeated-publish-made-a-second-snapshot.md) |
| Wrong answer | A sandbox was created or forked on a layer that a reader had just reported. | Fixed | `TestANewSandboxWaitsForTheVerdictOnAReport` in `test` | They wait for the verdict, if the layer is on the source's shard. | [Journal](../../journal/bugs/nodes-never-heard-of-damage-that-a-reader-met.md) |
| Hole | Restoring a backup brought a retired master key back. | Fixed | `TestRestoringABackupBringsNoRetiredMasterKeyBack` in `test`, `TestASalvageNeedsTheKeyringUnderTheLastMasterKey` in `internal/security/keyring` | A salvage refuses unless the file's last master key wraps the keyring. | [Journal](../../journal/bugs/a-backup-brings-a-retired-master-key-back.md) |
| Hole | Clients send their API key to a server with a revoked node's certificate. | Fixed in part | `TestAClientSendsNoKeyToARevokedNode` in `test`, `TestWhatAnSDKTellsAServerEndsWithThatServersCertificate` in `test/sdk` | New clients with an API key need upgraded nodes. One HMAC at each end of a plain request. | [Journal](../../journal/bugs/clients-believe-a-revoked-node.md) |
| Hole | The guard of imports passes private addresses in NAT64 or 6to4 form, and reserved networks. | Fixed | `TestOnlyPublicAndAllowedOriginsPass` in `internal/image` | A registry in a reserved network needs `--import-from`. | [Journal](../../journal/bugs/the-import-guard-passed-translated-addresses.md) |
| Hole | A released hold gets fresh URLs while its shard is down, and a new hold after any `gc accept-loss` or a salvage. | Fixed in part | `TestAnUnrelatedLossGivesAReleasedHoldNoMoreAccess`, `TestAReleasedHoldGetsNoURLsWhileItsShardIsDown` and `TestASalvageGivesAReleasedHoldNoMoreAccess` in `test` | Each renewal checks its proof, and reads the bucket if its shard is down. An admin's release of a granted hold writes an object. | [Journal](../../journal/bugs/a-released-hold-still-reads.md) |
| Hole | A tenant that calls its uploads merges stores twice its quota. | Open | `TestAFalseMergeGetsNoMoreThanTheQuota` in `test` |  | [Journal](../../journal/bugs/a-deleted-layer-can-be-uploaded-again.md) |
| Hole | Three flooding tenants fill a shard's limit on calls, which refuses everybody's. | Fixed | `TestFloodingTenantsLeaveRoomInAShard` in `internal/shard` | Several busy tenants each get fewer calls at once. | [Journal](../../journal/bugs/three-tenants-filled-a-shards-limit-on-calls.md) |
| Hole | Two flooding tenants fill a shard's limit on seals and publishes. | Fixed | `TestFloodingTenantsLeaveRoomForAnothersSeals` in `internal/shard` | One tenant can have 1,300 such calls in a shard, and not 2,048. | [Journal](../../journal/bugs/two-tenants-filled-a-shards-limit-on-seals.md) |
| Hole | A dozen tenants that flood a stalled shard in turn fill its limits. | Fixed | `TestTenantsThatFloodInTurnLeaveRoomInAShard` in `internal/shard` |  | [Journal](../../journal/bugs/two-tenants-filled-a-shards-limit-on-seals.md) |
| Hole | If no disk survives, restoring a backup undoes later revocations. | Open | `TestRestoringABackupWithNoDiskRevivesNoKey` in `test` |  | [Journal](../../journal/bugs/restoring-a-backup-undid-revocations.md) |
| Hole | Restoring a backup undid later revocations in silence. | Fixed | `TestRestoringABackupKeepsTheRevocationsOnTheDisks` in `test` | None. | [Journal](../../journal/bugs/restoring-a-backup-undid-revocations.md) |
| Hole | After `keys rotate` and `keys add-root`, the old keys still read new names and labels from the bucket. | Fixed | `TestTheLogIsWrittenUnderTheNewestRootKey`, `TestAChangeOfKeyIsFollowedByABase` and `TestARootKeyThatANodeHasYetToHearOfIsNotLost` in `internal/shipper` | If every copy of the newest root key is lost, so is the log's past, and only the nodes' disks have the catalog. | [Journal](../../journal/bugs/the-log-stays-under-the-first-root-key.md) |
| Hole | One tenant can fill the nodes' memory with snapshots, and stop everybody's saves. | Fixed | `TestATenantThatFillsTheRowsIsStoppedAlone` in `test`; `TestFullMemoryRefusesOnlyLargeNamespaces` in `internal/catalog/policy` | Every large namespace is refused snapshots from 85% of the memory on, and not from 95%. Small ones save until 95%. | [Journal](../../journal/bugs/one-tenant-filled-the-rows.md) |
| Hole | `api-key revoke` confirms a mistyped ID that nobody has. | Fixed | `TestTheRevocationOfAKeyThatNobodyHasIsRefused` in `test` |  | [Journal](../../journal/bugs/a-mistyped-revocation-was-confirmed.md) |
| Hole | One `PlanRetention` over snapshots with large labels can take 900 MiB of a node's memory. | Fixed | `TestAPlanOfSnapshotsWithLargeLabelsFitsAUsersMemory` in `internal/tenancy/retention` | A plan shows fewer snapshots if their labels are large. A user has at most three plans or prunes at once on a node. | [Journal](../../journal/bugs/a-plan-had-no-bound-in-bytes.md) |
| Hole | Calls with a revoked key can hold up their tenant's new key for seconds. | Fixed | `TestARevokedKeyTakesNoPlacesFromItsSuccessor` in `internal/server/auth` | One more check of the credential for each call. | [Journal](../../journal/bugs/a-revoked-key-took-its-successors-places.md) |
| Hole | An agent imports images from its host's loopback into a tenant's namespace. | Fixed | `TestByDefaultAnAgentImportsNothingFromItsLoopback` in `internal/agent`, `TestOnlyPublicAndAllowedOriginsPass` in `internal/image` | Agents that import from a private registry or a directory need `--import-from`. | [Journal](../../journal/bugs/an-agent-imported-from-its-hosts-loopback.md) |
| Hole | A template's false block sum put its bytes into a file that a descendant had written. | Fixed | `TestAnAncestorsFalseSumChangesNoWrittenBlock` in `layer` | A merge decompresses and hashes the chunks that it copies whole. Not measured. | [Journal](../../journal/bugs/a-false-sum-replaced-written-bytes.md) |
| Hole | `certs revoke` confirms a mistyped ID that nobody has. | Fixed | `TestTheRevocationOfACertificateThatNobodyHasIsRefused` in `test` | It needs `issued.txt` or `--unlisted` to exit with 0. | [Journal](../../journal/bugs/a-mistyped-revocation-was-confirmed.md) |
| Hole | A starting node called peers that it knew to be revoked. | Fixed | `TestAStartingNodeCallsNoPeerThatItKnowsToBeRevoked` in `internal/node` | None. | [Journal](../../journal/bugs/a-starting-node-called-revoked-peers.md) |
| Hang | On a slow store, a volume got one checkpoint and no more. | Fixed | `TestAVolumeIsSavedAgainThoughHoldsTakeSecondsToConfirm` and `TestRollCallsAndSchedulesEndThoughAnswersTakeLong` in `internal/agent/volume` | Some calls take longer to fail in an outage. | [Journal](../../journal/bugs/a-slow-store-stopped-a-volumes-checkpoints.md) |
| Hang | On a slow store, a restarted agent never recovered its holds. | Fixed | `TestHoldsAreRecoveredThoughEachAnswerTakesSeconds` in `internal/agent/volume` | A shard that is down can delay the holds of one that has come back. | [Journal](../../journal/bugs/a-slow-store-stopped-a-volumes-checkpoints.md) |
| Hang | On a store that took over 4 s for each request, an agent never registered. | Fixed | `TestAHostRegistersAndRegistersAgainOnASlowStore` in `internal/agent/life` | After a long outage, a registration that hangs is replaced later. | [Journal](../../journal/bugs/an-agent-never-registered-on-a-slow-store.md) |
| Hang | If each request to the store took over 30 s, `push --parent` never ended. | Fixed | `TestTheCheckOfAnIndexEndsOnAStoreThatIsSlow` in `volume/cache` | After a long outage, a request that hangs is replaced later. | [Journal](../../journal/bugs/the-check-of-an-index-never-ended-on-a-slow-link.md) |
| Hang | An agent of cb26539d whose settings name only removed nodes finds no node after its upgrade. | Fixed | `TestUpgrade` in `test` | Programs of cb26539d are no longer served. | [Journal](../../journal/bugs/an-old-agent-leaves-no-nodes.md) |
| Hang | Captures that ran at once filled a small state disk to its last block. | Fixed | `TestWritesThatWaitForACaptureLeaveItRoomToGoOn` in `internal/agent` | Buffers and waiting writes find the disk full about 8 MiB sooner. | [Journal](../../journal/bugs/captures-overshoot-the-floor.md) |
| Slight | A QEMU's capture failed if its buffer was refused, although it needs none. | Fixed | `TestAQEMUWhoseBufferIsRefusedIsSavedWithoutOne` in `internal/agent/vmm` | None. | [Journal](../../journal/bugs/a-refused-buffer-failed-a-qemus-capture.md) |
| Slight | A capture failed while another VM's upload had the state disk's room. | Fixed in part | `TestACaptureWaitsForTheRoomThatAnotherVMsUploadHas` and `TestACaptureOutwaitsALongUploadOfAnotherVM` in `internal/agent` | Its VM may stay paused for that wait. | [Journal](../../journal/bugs/a-capture-did-not-wait-for-anothers-upload.md) |
| Hang | After a restart of the server, no other volume's checkpoint resumed a QEMU that then stopped for lack of room. | Fixed | `TestAnotherVolumesCheckpointResumesAQEMUThatHasRunSinceItMayHaveLeft` in `internal/agent` | A refused write reads a file in `/proc`. | [Journal](../../journal/bugs/a-qemu-stayed-stopped-after-a-restart.md) |
| Hang | About 240 large writes that wait for room keep all of the mount's buffers, and starve the capture that they wait for. | Open | `TestWritesThatWaitForACaptureLeaveItABuffer` in `internal/agent/fusedev` |  | [Journal](../../journal/bugs/waiting-writes-keep-all-buffers.md) |
| Hang | A QEMU that stopped for lack of room under an earlier server waits for a checkpoint of its own volume. | Fixed | `TestAnotherVolumesCheckpointResumesAQEMUThatStoppedUnderTheLastServer` in `internal/agent` | A last checkpoint overwrites one block. | [Journal](../../journal/bugs/stopped-qemu-outlasts-its-server.md) |
| Hang | Draining upgraded nodes during an upgrade can leave a shard of format 12 with only voters of cb26539d. | Fixed | `TestUpgrade` in `test` | Programs of cb26539d are no longer served. | [Journal](../../journal/bugs/a-drain-took-the-last-upgraded-voter.md) |
| Hang | A volume was closed under a VM that shared its read-only drive. | Fixed | `TestAVolumeIsNotClosedUnderAVMThatSharesItsDrive` in `internal/agent` | None. | [Journal](../../journal/bugs/a-shared-drives-reader-was-overlooked.md) |
| Hang | A VM whose only drive was a read-only file of another volume could not be saved. | Fixed | `TestAVMMayShareAReadOnlyFileOfAnotherVolume` in `internal/agent` | None. | [Journal](../../journal/bugs/a-shared-read-only-drive-kept-a-vm-from-being-saved.md) |
| Hang | An unattached VM whose only drive is in another volume cannot be saved. | Fixed | `TestAnUnattachedFirecrackerWhoseOnlyDriveIsSharedIsSaved` in `internal/agent` | It must be attached. | [Journal](../../journal/bugs/a-wrong-socket-killed-an-unattached-vm.md) |
| Hang | Two VMs that read each other's volumes cannot be suspended. | Fixed | `TestVMsThatReadEachOthersVolumesAreSuspendedTogether` in `internal/agent` | The two calls must overlap. | [Journal](../../journal/bugs/mutual-readers-are-not-suspended.md) |
| Hang | A QEMU of `volume qemu` whose only drive was in another volume could not be saved. | Fixed | `TestAQEMUWhoseOnlyDriveIsSharedIsSavedInItsOwnVolume` in `internal/agent` | None. | [Journal](../../journal/bugs/readers-of-another-volume-were-misjudged.md) |
| Hang | A capture that outgrew the state disk failed the writes of every guest, and left their QEMUs stopped. | Fixed | `TestAGuestWaitsForTheRoomThatACaptureHasTaken` in `internal/agent` | On a full disk, guests' writes wait. | [Journal](../../journal/bugs/an-offload-took-the-guests-room.md) |
| Hang | Running VMs are lost if both of the agent's processes are killed without systemd. | Open | `TestAVMsMemorySurvivesAKillOfBothProcesses` in `internal/agent` |  | [Journal](../../journal/bugs/a-kill-of-both-processes-ends-running-vms.md) |
| Hang | A second reboot blocked the example's rescue for good. | Fixed | `TestARescueLeavesAnEarlierOnesSandboxAlone` in `internal/agent` | The same work can be in two sandboxes. | [Journal](../../journal/bugs/a-second-reboot-blocked-a-rescue.md) |
| Hang | A failed scheduled checkpoint waited a whole interval, and a schedule took labels that no snapshot can have. | Fixed | `TestAFailedScheduledCheckpointIsTriedAgainWithinItsInterval`, `TestAScheduleIsRefusedLabelsThatNoSnapshotCanHave` in `internal/agent` | A schedule that keeps failing tries at least every five minutes, and each try may pause its VM. | [Journal](../../journal/bugs/a-failed-schedule-waited-a-whole-interval.md) |
| Hang | The example's rescue was refused for good because of a binary file. | Fixed | `TestARescueSavesAFileThatMayBeAVMsState` in `internal/agent` | It keeps a file that may be an outdated state. | [Journal](../../journal/bugs/a-rescue-was-refused-for-a-binary-file.md) |
| Hang | A VM whose changed memory was larger than the free room of the state disk could not be saved. | Fixed | `TestAVMWithMoreMemoryThanTheStateDiskIsSaved` in `internal/agent` | Only on a full disk: the memory is uploaded twice, and an untracked VM stays paused for the first upload. | [Journal](../../journal/bugs/a-capture-needs-room-for-all-changed-memory.md) |
| Hang | Failed captures kept their room, so that no VM was saved, even with `--no-vm`. | Fixed | `TestTwoVMsWhoseCapturesHaveFailedAreSavedInTurn`, `TestDisksAreSavedWithoutAVMWhoseCaptureHasFilledTheDisk` in `internal/agent` | On a full disk, `--no-vm` first waits for the volume's earlier checkpoints. | [Journal](../../journal/bugs/failed-captures-keep-their-room.md) |
| Hang | A fault that begins just as Firecracker is paused, and lasts over 30 s, leaves it unable to be saved. | Fixed in part | `TestAFirecrackerIsSavedAlthoughAProcessorStallsThroughItsPause`, `TestAFirecrackerCanBeSavedAfterAFaultThatMetItsPause` in `internal/agent` | Such a pause lasts until the store is back. | [Journal](../../journal/bugs/an-outage-ruined-a-firecrackers-pauses.md) |
| Hang | Callers that flood one shard and never back off stop the other shards of their nodes. | Fixed | `TestAFloodOfBarePinsOnOneShardLeavesTheOtherServing` in `test` | A node reads each call before it decides about it. | [Journal](../../journal/bugs/a-flood-of-one-shard-reaches-the-others.md) |
| Hang | A fork of a sandbox whose base was given up waited until its timeout. | Fixed | `TestAForkOfASandboxWithALostBaseIsRefused` in `test` | One more read to open or fork a sandbox that has no checkpoint. | [Journal](../../journal/bugs/a-fork-of-a-lost-base-never-ended.md) |
| Hang | A merge can need room for all of a volume's data, so checkpoints stop at depth 60 on a smaller state disk. | Fixed | `TestCheckpointsGoOnWhenAVolumeOutgrowsTheStateDisk` in `internal/agent` | A layer for which the disk has no room is compressed up to four times. | [Journal](../../journal/bugs/the-state-disk-had-no-single-budget.md) |
| Hang | The cache can take the room that a checkpoint needs. | Fixed | `TestTheCacheLeavesRoomForACheckpoint` in `internal/agent` | Writes and checkpoints evict the cache. | [Journal](../../journal/bugs/the-state-disk-had-no-single-budget.md) |
| Hang | An agent confirms checkpoints of very many files whose indexes it cannot open again. | Fixed | `TestAnAgentCanOpenWhatItHasSaved` in `internal/agent` | One open may take a quarter of `--max-memory`. | [Journal](../../journal/bugs/an-agent-could-not-open-the-indexes-that-it-had-saved.md) |
| Hang | Volumes can use up the descriptors of an agent with a low limit, so writes get `EIO`. | Fixed | `TestVolumesCannotUseUpTheAgentsDescriptors` in `internal/agent` | Changes to more files get `ENOSPC` sooner. | [Journal](../../journal/bugs/the-state-disk-had-no-single-budget.md) |
| Hang | A QEMU whose volume has spent its budget stops in `io-error`, and its checkpoint is refused. | Fixed | `TestACheckpointFreesAQEMUThatHasSpentItsBudget` in `internal/agent` |  | [Journal](../../journal/bugs/a-spent-budget-froze-qemu.md) |
| Hang | On a small state disk, captured memory spends the volume's budget, so the guest's writes get `ENOSPC` during the upload. | Fixed | `TestCapturedMemoryDoesNotSpendTheGuestsBudget` in `internal/agent` | Guests leave room to capture the largest VM. | [Journal](../../journal/bugs/the-state-disk-had-no-single-budget.md) |
| Hang | Several volumes can together fill the state disk, so that their checkpoints have no room. | Fixed | `TestVolumesThatHaveFilledTheDiskTogetherAreAllSaved` in `internal/agent` | Guests leave a reserve. | [Journal](../../journal/bugs/the-state-disk-had-no-single-budget.md) |
| Hang | An agent that restarts while only the nodes lack the bucket serves no uncached reads. | Fixed | `TestAHostRecoversItsHoldsWhileOnlyTheNodesLackTheBucket` in `test` | A journal keeps each held chain's specs and key. | [Journal](../../journal/bugs/a-restarted-agent-reads-nothing-in-the-nodes-outage.md) |
| Hang | A rolling restart while a further bucket is down stops every shard. | Fixed | `TestARollingRestartWhileABucketIsDownLeavesTheOtherBucketsShardServing` in `test`, `TestANodeThatStartsWhileAFurtherBucketIsDownWritesHeads` in `internal/store`, `TestWhileAFurtherBucketIsDownOnlyTheSharedBucketGetsHeads` in `internal/store` | A node that starts in such an outage probes its peers once for each bucket. | [Journal](../../journal/bugs/a-restart-without-a-further-bucket.md) |
| Hang | Pins in a full bucket use the ballast faster than it is released, so releases and deletions wait for minutes. | Fixed | `TestGrantsInAFullBucketLeaveRoomForHeadsUntilTheNextPieceIsDue` in `internal/store` | In a full bucket, a heavy load of pins and names gets `unavailable` earlier, and so do restores. | [Journal](../../journal/bugs/pins-outran-the-ballast.md) |
| Hang | With several buckets, reads of small layers can take all of a slow one's connections for seals. | Fixed | `TestReadsOfSmallLayersLeaveSealsConnectionsInEachBucket` in `internal/store/s3` | With several buckets, fewer small layers are read from each at once. | [Journal](../../journal/bugs/small-reads-took-a-buckets-connections.md) |
| Hang | A panic in one of several calls that run side by side ends the node. | Fixed | `TestAPanicInOneOfSeveralCallsComesToTheirCaller` in `internal/base/task` | None. | [Journal](../../journal/bugs/a-panic-beside-a-call-ended-the-node.md) |
| Hang | A shard that cannot write its head stops some saves of all the others. | Fixed | `TestAShardThatCannotWriteItsHeadStopsNoOtherShardsSaves` in `test` | While writes of heads take over 2 s, new layers are spread less evenly. | [Journal](../../journal/bugs/forwards-to-a-stalled-shard.md) |
| Hang | A node accepts a rebuild that leaves its disk no room for checkpoints. | Fixed | `TestARebuildWaitsForRoomForItsNextCheckpoint` in `internal/engine/raft` | On a tight disk a rebuild waits for room, and its shard has one replica fewer meanwhile. | [Journal](../../journal/bugs/a-rebuild-left-no-room-for-checkpoints.md) |
| Hang | `node may-stop` lets the last node go that can use the bucket, and every shard stops. | Fixed | `TestTheLastNodeThatCanUseTheBucketMayNotStop` in `internal/cli` | None. | [Journal](../../journal/bugs/may-stop-let-the-last-node-with-a-bucket-go.md) |
| Hang | Under a long load on a full bucket, the log uses up the ballast, and deletions wait. | Fixed | `TestTheLastBallastIsKeptForDeletions` in `test`, `TestTheLogLeavesBallastForADeletion` in `internal/store`, `TestALogInAFullBucketStaysNearTheSizeOfItsRows` in `internal/shipper` | Once a full bucket has only a quarter of its ballast, new pins and names wait for room, and so do restores. Such a bucket also gets more bases. | [Journal](../../journal/bugs/the-log-used-up-the-ballast.md) |
| Hang | A leader that can read the bucket but not write it keeps its shards, which confirm nothing. | Fixed | `TestALeaderThatCanOnlyReadTheBucketHandsOver` in `test` | If no node can write, a shard may move once to each node that has not yet noticed. | [Journal](../../journal/bugs/a-leader-that-could-not-write-stayed.md) |
| Hang | Nothing is confirmed while each request to the store takes over 2.5 s. | Fixed | `TestAStoreThatTakesSecondsForEachRequestStillConfirms` in `test`, `TestAStoreThatIsSlowerThanTheLeaseIsNotDown` in `test` | A round with several buckets can take longer to fail: 5 s for each. | [Journal](../../journal/bugs/a-slow-store-confirmed-nothing.md) |
| Hang | If one of two zones loses only the store, the other's publishes time out under load. | Fixed | `TestTheRationStopsNoSealsWhileTheOtherZoneLacksTheStore` in `internal/store` | None. | [Journal](../../journal/bugs/a-zone-without-the-store-slowed-seals.md) |
| Hang | While the bucket is down, a change of leader stops `AddLayers`. | Fixed | `TestLayersAreAddedAfterAChangeOfLeaderWhileTheBucketIsDown` in `test` | Under `wait_for_store = "never"`, such a leader's layer IDs are unique by the argument for holds, and not by a claim of their own. | [Journal](../../journal/bugs/a-new-leader-in-an-outage-added-nothing.md) |
| Hang | PostgreSQL's early warning of wraparound, in any database, stops every shard. | Fixed | `TestAWarningOfWraparoundStopsNoShard` in `internal/engine/postgres` |  | [Journal](../../journal/bugs/a-warning-of-wraparound-stopped-every-shard.md) |
| Hang | Nodes cannot connect through PgBouncer, even in session mode. | Fixed | `TestANodeSendsOnlyStartupParametersThatPgBouncerAccepts` in `internal/engine/postgres` | One round trip for each connection. | [Journal](../../journal/bugs/pgbouncer-refused-every-connection.md) |
| Hang | A role that may list only its prefix cannot found a repository. | Fixed | `TestARoleThatMayListOnlyItsPrefixLearnsThatAKeyIsMissing` in `internal/store/s3` | One more request for each 404, with such a role. | [Journal](../../journal/bugs/a-role-for-one-prefix-could-not-found-a-repository.md) |
| Hang | `keys rotate` and `keys add-root` succeed although only one node has the new master key, and the others then cannot restore new snapshots. | Fixed | `TestNoRootKeyIsAddedThatMostNodesCannotOpen` in `test` | Both commands take 10 s in a stopped cluster. | [Journal](../../journal/bugs/a-root-key-was-added-that-only-one-node-could-open.md) |
| Hang | `keys rotate` and `keys add-root` go on if no node answers. | Fixed | `TestNoKeyChangesWhileAllNodesAreSilent` in `test` | A stopped cluster needs `--nodes-stopped`. | [Journal](../../journal/bugs/keys-changed-while-all-nodes-were-silent.md) |
| Hang | Once listing the revocations takes over 5 s, a cluster that restarts refuses every caller. | Fixed | `TestANodeServesAlthoughListingTheRevocationsTakesLong` in `internal/server/auth` |  | [Journal](../../journal/bugs/many-revocations-stopped-a-restart.md) |
| Hang | While a shard is down, a key's event feeds hold up its other listings. | Fixed | `TestFeedsThatWaitForADeadShardDelayNoOtherListing` in `internal/server/auth` | A caller's listings can take twice the CPU. | [Journal](../../journal/bugs/feeds-blocked-other-listings.md) |
| Hang | With TLS, a node whose disk hangs stays ready, but serves no new host. | Fixed | `TestANewHostIsLearntWhileTheFileOfHostsHangs` in `internal/server/auth` | None. | [Journal](../../journal/bugs/a-hung-disk-stopped-new-hosts.md) |
| Hang | `suspend --no-vm` gets `unsaved_writes` once `memory.diff` has been written. | Fixed | `TestASuspensionWithoutTheVMDropsWrittenMemory` in `internal/agent` | None. | [Journal](../../journal/bugs/a-suspension-without-the-vm-never-ended.md) |
| Hang | One frozen node ends a Python follower of events. | Fixed | `TestEventsPassASilentNode` in `test/sdk` | In Python, a thread for each long call. | [Journal](../../journal/bugs/a-frozen-node-ended-a-follower-of-events.md) |
| Hang | On a fenced host, a read of mapped memory whose layers are gone waits for ever. | Fixed | `TestAFencedHostsReadOfReclaimedMemoryEnds` in `internal/agent` | A fenced host's VMM gets `SIGBUS`. | [Journal](../../journal/bugs/a-fenced-hosts-read-of-memory-hung.md) |
| Hang | A Go `Draft` whose `Publish` had no answer for a token window gets `token_expired` for ever. | Fixed | `TestADraftIsPublishedAfterATokenWindowWithoutAnAnswer` in `test` |  | [Journal](../../journal/bugs/a-draft-kept-an-expired-token.md) |
| Hang | After a reload, an agent knows only the nodes in its settings, and hangs if those have gone. | Fixed | `TestANewServerKnowsTheNodesThatReplacedItsOwn` in `internal/agent` | One more file in the state directory. | [Journal](../../journal/bugs/a-reloaded-agent-forgot-the-nodes.md) |
| Hang | An old snapshot with 32 labels stops `salvage import`. | Fixed | `TestASnapshotWithTheMostLabelsIsImported` in `internal/salvage/format4` |  | [Journal](../../journal/bugs/thirty-two-labels-stopped-an-import.md) |
| Hang | After a template's copy is squashed, an unfinished `salvage import` stops with `wrong_key`. | Fixed | `TestAnImportOfFormat4GoesOnAfterASquash` in `test` |  | [Journal](../../journal/bugs/a-squash-stopped-an-unfinished-import.md) |
| Hang | A grant's renewal counts as an open upload, so renewals can stop all of a tenant's saves. | Fixed | `TestRenewalsAreNoOpenUploads` in `internal/agent` | A flag in row format 12. | [Journal](../../journal/bugs/renewals-filled-the-upload-quota.md) |
| Hang | One slow registry holds up all imports on a host. | Fixed | `TestASlowRegistryHoldsUpNoOtherImport` in `internal/agent` | Imports can take three eighths of `--max-memory`, and twelve cores. | [Journal](../../journal/bugs/a-slow-registry-held-up-every-import.md) |
| Hang | A Firecracker with ten clients was left paused, and could not be saved again. | Fixed | `TestAFirecrackerWithTooManyClientsIsResumedAndCanStillBeSaved` in `internal/agent/firecracker` | None. | [Journal](../../journal/bugs/a-full-firecracker-was-left-paused.md) |
| Hang | A checkpoint while a guest waits over 30 s for the store leaves its Firecracker unable to be checkpointed again. | Fixed | `TestAFirecrackerCanBeSavedAfterACheckpointDuringAnOutage` in `internal/agent` | A checkpoint first waits for the VM's pending reads of memory. | [Journal](../../journal/bugs/an-outage-ruined-a-firecrackers-pauses.md) |
| Hang | Suspend never ended if its VMM died during the upload. | Fixed | `TestASuspensionEndsIfItsVMMDiesDuringTheUpload` in `internal/agent` | None. | [Journal](../../journal/bugs/suspend-never-ended-once-its-vmm-had-died.md) |
| Hang | A paused collector kept an upgraded cluster's names from being copied. | Fixed | `TestAPausedShardsLinkDelaysNoOtherStepOfAMigration` in `internal/shard` | None. | [Journal](../../journal/bugs/a-pause-stalled-the-migration.md) |
| Hang | A push on a parent with a lost layer never ended. | Fixed | `TestAPushFailsOnDamageThatARestoreHasMet` in `test` | If the layer comes back after more than 30 s, the caller must publish again. | [Journal](../../journal/bugs/a-push-waited-for-ever-on-a-lost-parent.md) |
| Hang | A suspension on a lost layer kept the VM paused. | Fixed | `TestASuspensionOnALostLayerLetsTheVMRunOn` in `internal/agent` | None. The VM is still paused for those 30 s. | [Journal](../../journal/bugs/a-suspension-on-a-lost-layer-kept-the-vm-paused.md) |
| Hang | After one bare pin, a restart beside a dead node stopped the shard. | Fixed | `TestARestartBesideADeadNodeServesAfterABarePin` in `test` | That of the fix for lost holds. | [Journal](../../journal/bugs/one-bare-pin-made-a-restart-wait-for-a-dead-node.md) |
| Hang | After a fence, a machine's commands fail until it reboots. | Fixed | `TestCommandsWorkAfterTheirHolderIsFenced` in `test` | One more call for each fence. | [Journal](../../journal/bugs/commands-stayed-fenced-until-a-reboot.md) |
| Hang | A shard that is upgraded during a recovery is served by neither release. | Fixed | `TestUncleanUpgradeDuringARestore` in `test` | Such a node must wait for its upgrade until the recovery is finished. | [Journal](../../journal/bugs/an-upgrade-stranded-a-recovering-shard.md) |
| Hang | The loss of the only upgraded node stops the shards that it has led. | Fixed | `TestLosingOneNodeStopsNoShardDuringAnUpgrade` in `test` | The first upgraded node leads nothing until a second is upgraded. If it wins an election, that failover takes one more handover. | [Journal](../../journal/bugs/losing-the-only-upgraded-node-stopped-its-shards.md) |
| Hang | A suspend that failed after a reload left the VM paused. | Fixed | `TestAFailedSuspensionUndoesOnlyItsOwnPauseAfterARestart` in `internal/agent` | None. | [Journal](../../journal/bugs/a-failed-suspend-left-the-vm-paused.md) |
| Hang | A QEMU that failed to start blocked suspend. | Fixed | `TestAQEMUThatFailedToStartDoesNotBlockASuspension` in `internal/agent` | Each read of a file compares its name. | [Journal](../../journal/bugs/a-qemu-that-failed-to-start-blocked-suspend.md) |
| Hang | One bucket's outage stops pins on the shards whose logs are in the others. | Fixed | `TestAShardAnswersButDeletesNothingWhileAFurtherBucketIsDown` in `test` | During such an outage, each write of a head also takes a read, and an idle shard writes its head each second. | [Journal](../../journal/bugs/a-further-bucket-stopped-every-shard.md) |
| Hang | `why SNAPSHOT` fails while the bucket is down. | Fixed | `TestWhyExplainsASnapshotWhileTheBucketIsDown` in `test` | None. | [Journal](../../journal/bugs/why-failed-in-an-outage.md) |
| Hang | A host that has just registered waits for shard 0. | Fixed | `TestAHostThatHasJustRegisteredIsServedWithoutShardZero` in `test` | With more nodes than replicas, a registration takes two more round trips. | [Journal](../../journal/bugs/an-idle-host-waits-for-shard-0-after-all-nodes-restart.md) |
| Hang | With grants, a fenced host's recovered sandbox could not be saved. | Fixed | `TestAFencedHostsSandboxIsSavedWithTwoGrantsInARow` in `internal/agent` |  | [Journal](../../journal/bugs/recovered-volumes-could-not-be-saved.md) |
| Hang | No grant reached the deleted template of a fenced host's sandbox. | Fixed | `TestAFencedHostsSandboxIsSavedThoughItsTemplateIsDeleted` in `internal/agent` |  | [Journal](../../journal/bugs/recovered-volumes-could-not-be-saved.md) |
| Hang | Three imports at once could fill an agent's state disk. It came with the fix for slow registries. | Fixed | `TestImportsTogetherLeaveHalfOfTheStateDisk` in `internal/agent` | On a small disk, an import may have to be repeated. | [Journal](../../journal/bugs/three-imports-filled-the-state-disk.md) |
| Hang | The local store exited when it ran out of descriptors. | Fixed | `TestTheStoreOutlastsALackOfDescriptors` in `internal/store/localstore` | Such a shortage ends the store's open connections, and clients repeat their requests. | [Journal](../../journal/bugs/the-local-store-exited-without-descriptors.md) |
| Hang | `recover --config` hung on an old primary that still ran. | Fixed | `TestARecoveryPassesAnOldPrimaryThatStillRuns` in `internal/engine/postgres` | A recovery commits two temporary tables, and fails after 30 s if no primary can commit. | [Journal](../../journal/bugs/a-recovery-hung-on-an-old-primary.md) |
| Hang | With grants, an overload halved what was served, and outlasted its cause. | Fixed | `TestACallerThatIsAloneIsNeverSlowed` and `TestRefusedCallsDoNotKeepACallerSlowed` in `internal/server/fair` |  | [Journal](../../journal/bugs/the-governor-kept-an-overload-going.md) |
| Hang | While a further bucket hangs only on writes, each pin takes 10 s or more. | Fixed | `TestAFurtherBucketThatTakesNoWritesIsSentNoMoreRecords` in `test`, `TestABucketThatHangsGetsOnlyItsShareOfARoundsTime` in `internal/store` | After a failed write, seals and deletions wait about 2 s longer. Each leader still waits for 5 s once. | [Journal](../../journal/bugs/a-further-bucket-that-hung-on-writes.md) |
| Hang | While a further bucket is down, a change of leader stops `AddLayers` under `wait_for_store = "never"`. | Fixed | `TestLayersAreAddedAfterAChangeOfLeaderWhileAFurtherBucketIsDown` in `test` | None. | [Journal](../../journal/bugs/a-new-leader-without-a-further-bucket-added-nothing.md) |
| Hang | A node that missed `keys add-root`, and could not read the bucket's keyring, kept shards that it could not serve. | Fixed | `TestANodeThatCannotLearnTheLogsKeyHandsItsShardsOver` in `test` |  | [Journal](../../journal/bugs/a-leader-without-the-logs-key-kept-its-shard.md) |
| Hang | A capture that does not fit fills the state disk, so no volume of the host can be saved. | Fixed | `TestACaptureThatDoesNotFitLeavesOtherVolumesAWayToBeSaved` in `internal/agent` | A capture fails up to 8 MiB and 0.4% of the unsaved bytes sooner. | [Journal](../../journal/bugs/a-failed-capture-took-the-last-block.md) |
| Hang | Each volume's first 64 MiB can take all the room that is kept for captures. | Fixed | `TestManySmallWritersLeaveRoomToCaptureAVM` in `internal/agent` | Such writes get `ENOSPC` sooner, and take a `statfs` for each 4 MiB. | [Journal](../../journal/bugs/small-writers-took-the-room-for-captures.md) |
| Hang | In Python and TypeScript, a `prune` of a large namespace always times out. | Fixed | `TestAPruneOutlastsTheListingOfALargeNamespace` in `test/sdk` | With no timeout set, such a call to a cluster that is down fails after 90 s, and not 30. | [Journal](../../journal/bugs/the-sdks-gave-up-on-a-long-prune.md) |
| Hang | `fence HOLDER` and `holds` panic if the listing of holds fails, as it always does for a scheduler's key. | Fixed | `TestARefusedListingOfHoldsYieldsOnlyItsError` in `client` | None. | [Journal](../../journal/bugs/a-refused-listing-of-holds-crashed-fence.md) |
| Hang | After a salvage of a restore that 1eaaa134 had just begun, `gc accept-loss` waits for ever. | Fixed | `TestADropThatASalvageInheritedWithNoVersionEnds` in `internal/shard` |  | [Journal](../../journal/bugs/a-salvaged-restore-never-finished-dropping.md) |
| Hang | Python and TypeScript gave up on slow calls that wait for every shard, such as `SetRetention`. | Fixed | `TestCallsThatWaitForEveryShardAreNotGivenUp` and `TestTheSDKsAgreeOnWhichCallsAreLong` in `test/sdk` | These calls now try for 90 s. | [Journal](../../journal/bugs/the-sdks-disagreed-about-long-calls.md) |
| Hang | A sealed Go `Draft` keeps getting `token_expired` once its `Publish` has. | Open | `TestASealedDraftIsPublishedAfterItsUnusedTokenHasExpired` in `test` |  | [Journal](../../journal/bugs/a-sealed-draft-keeps-an-expired-token.md) |
| Hang | One tenant's hanging expired checkpoints took all of a node's read streams. | Fixed | `TestABatchOfCallsLeavesStreamsForOthers` and `TestSeveralBatchesThatHangLeaveStreamsForSeals` in `internal/store` | A layer in a full batch is read with two streams, and all batches together with 96. | [Journal](../../journal/bugs/checkpoints-expired-before-a-lost-head-was-noticed.md) |
| Hang | `prune --named` never gave up on an unreadable layer. | Fixed | `TestPruneGivesUpOnAnUnreadableCheckpointAfterANamedOne` in `test` | None. | [Journal](../../journal/bugs/checkpoints-expired-before-a-lost-head-was-noticed.md) |
| Leak | While the store is slow, commands do not release the holds of killed ones. | Open | `TestACommandReleasesTheHoldsOfKilledOnesOnASlowStore` in `test` |  | [Journal](../../journal/bugs/leftovers-stay-on-a-slow-store.md) |
| Leak | A leader whose clock is far ahead leaves a link's small row until that date. | Open | `TestASealUnderAFastClockDatesNoTokenFarAhead` in `internal/shard` |  | [Journal](../../journal/bugs/a-fast-clock-dated-a-links-token-far-ahead.md) |
| Leak | Each checkpoint with a wrong `--firecracker-dir` left another copy of the VM's memory there. | Fixed | `TestCheckpointsWithAWrongDirectoryDoNotFillIt` in `internal/agent` | None | [Journal](../../journal/bugs/a-wrong-directory-filled-with-copies-of-memory.md) |
| Leak | Commands in new containers that hand over a hold fill their machine's quota of holders. | Fixed | `TestCommandsThatHandOverAHoldLeaveRoomForTheAgent` in `test`, `TestAHoldThatIsTakenAfterTheListingSparesItsHolder` in `internal/shard` | 400 new containers an hour, and not 500. A new table, and a new call between shards. | [Journal](../../journal/bugs/commands-fill-the-quota-of-holders.md) |
| Leak | After a reboot, a volume with synced writes was listed with no sandbox, so no scheduler closed it. | Fixed | `TestASweepAfterARebootSavesOnlyTheSandboxesThatExist` in `internal/agent` | The example keeps rescued work as a new sandbox. | [Journal](../../journal/bugs/a-recovered-volume-was-never-swept.md) |
| Leak | Nothing reports the holds of a command that died with its state directory. | Fixed | `TestTheHoldsOfACommandThatDiedWithItsDirectoryAreReported` in `test` | One more call when a command ends. | [Journal](../../journal/bugs/a-dead-containers-holds-stay-unreported.md) |
| Leak | If one key makes its whole DELETE request fail, the other layers of that batch stay too. | Fixed | `TestAKeyThatFailsItsWholeDeleteRequestKeepsNoOtherLayer` in `test`, `TestTheSweepWorksOffABacklogBesideABadKey` in `internal/collector` | 14 more requests to find one bad key among 128. | [Journal](../../journal/bugs/a-bad-key-kept-its-batch.md) |
| Leak | A stray object whose HEAD keeps failing stops its shard's scan and `fsck`, and `status` is silent. | Fixed | `TestAStrayObjectThatCannotBeReadDoesNotStopTheScan` in `test`, `TestTheScanWorksOffABacklogBesideABadObject` in `internal/collector` | A stale listing together with a failed HEAD can make `fsck` count a stray object that is gone. | [Journal](../../journal/bugs/a-stray-object-stopped-the-scan.md) |
| Leak | A rule that keeps some 45,000 snapshots with equal labels misses older ones that are due, and does not say so. | Fixed | `TestARuleCleansAFamilyThatIsLargerThanItsMemory` and `TestWindowsFindWhatUnlimitedMemoryDoesOrSayThatTheyHaveNot` in `internal/tenancy/retention` | A pass over such a namespace lists it twice, and once more for each 45,000 snapshots of the group. Beyond about three million it misses some, and says so. | [Journal](../../journal/bugs/a-large-family-was-never-cleaned.md) |
| Leak | A rule that keeps over three million snapshots with equal labels misses older ones. | Open | `TestARuleExaminesAGroupOfAnySize` in `internal/tenancy/retention` |  | [Journal](../../journal/bugs/a-large-family-was-never-cleaned.md) |
| Leak | A late upload of a layer that was open for over an hour waits for the full scan. | Open | `TestALateUploadOfALayerThatWasLongOpenIsFoundSoon` in `internal/collector` |  | [Journal](../../journal/bugs/a-deleted-layer-can-be-uploaded-again.md) |
| Leak | After a recovery, deletion waits for an agent whose state directory was deleted. | Open | `TestDeletionDoesNotWaitForTheTicketOfADeletedStateDirectory` in `internal/agent` |  | [Journal](../../journal/bugs/a-deleted-state-directory-leaves-its-ticket.md) |
| Leak | A pin that a proxy has repeated can leave a hold. | Open | `TestAPinThatAProxyHasRepeatedLeavesNoHold` in `client` |  | [Journal](../../journal/bugs/a-proxy-repeats-a-pin.md) |
| Leak | After a shard has had no leader, its expiries run late until one leader has lasted for a token window. | Open | `TestExpiriesCatchUpThoughLeadersKeepChanging` in `internal/tenancy/retention` |  | [Journal](../../journal/bugs/expiries-lag-after-an-outage.md) |
| Leak | The example scheduler keeps some volumes whose sandbox or checkpoint was deleted. | Open | `TestASweepClosesTheRecoveredVolumeOfAPurgedSandbox` in `internal/agent` |  | [Journal](../../journal/bugs/the-example-scheduler-cannot-tell-a-deletion-from-a-salvage.md) |
| Leak | A saved volume stayed for good if a shard was away while its host booted. | Fixed | `TestASavedVolumeIsDroppedOnceTheCatalogAnswersAfterAReboot` in `internal/agent` | The catalog is asked every ten seconds about each volume whose checkpoint is unconfirmed or gone. | [Journal](../../journal/bugs/a-saved-volume-stayed-after-a-silent-boot.md) |
| Leak | Under grants, a checkpoint by the previous version could not be confirmed after a reboot or a fence. | Fixed | `TestARebootDropsASavedVolumeThatHasNoReceiptWhereHostsNeedGrants` in `internal/agent` | A server that finds such a volume reads its journal once more. | [Journal](../../journal/bugs/an-older-checkpoint-could-not-be-confirmed.md) |
| Leak | A node with `memory_full` still takes new sandboxes. | Fixed | `TestATenantThatFillsTheRowsIsStoppedAlone` in `test` | Sandboxes, names and an empty namespace's rule can get `catalog_full`. | [Journal](../../journal/bugs/one-tenant-filled-the-rows.md) |
| Leak | Keep-last deletes nothing once one snapshot displaces more than 1,000. | Fixed | `TestKeepLastDeletesOverAThousandThatOneSnapshotDisplaces` in `test`, `TestARuleWorksOffABacklogBesideADamagedSnapshot` in `internal/tenancy/retention` | None. | [Journal](../../journal/bugs/keep-last-stopped-at-a-thousand.md) |
| Leak | A `--save-as` that times out and is discarded leaves the host as the sandbox's writer. | Fixed | `TestADiscardedSaveAsLeavesNoWriter` in `internal/agent` | The discarded checkpoint appears. | [Journal](../../journal/bugs/a-discarded-save-as-left-a-writer.md) |
| Leak | A `push --hold` that cannot print leaves a hold that `leftovers` does not list. | Fixed | `TestAPushThatCannotPrintLeavesNoUnknownHold` in `test` |  | [Journal](../../journal/bugs/a-hold-that-was-not-printed-stayed.md) |
| Leak | Each repeat of `copy` stores all layers again if the snapshot has 31 labels. | Fixed | `TestARepeatedCopyWithManyLabelsSendsNothing` in `test` | Such a snapshot can be copied only to an upgraded cluster. | [Journal](../../journal/bugs/a-copy-with-many-labels-was-stored-again.md) |
| Leak | After a bare pin, a power cut stopped deletion until an operator came. | Fixed | `TestBareCallsOutlastTheLossOfAllDisksWithNoOperator` in `test` | That of the fix for lost holds. | [Journal](../../journal/bugs/a-power-cut-needed-an-operator.md) |
| Leak | A lost release brought a hold back, and a lost add's late copy made a second. | Fixed | `TestOnlyATicketHolderIsAnsweredEarly` in `internal/shard` | A release with no ticket waits for the bucket. | [Journal](../../journal/bugs/a-lost-release-brought-a-hold-back.md) |
| Leak | An add that was refused after its link was lost kept its hold. | Fixed | `TestAnAddThatIsRefusedAfterItsLinkWasLostLeavesNoHold` in `internal/shard` | None. | [Journal](../../journal/bugs/a-refused-add-kept-its-hold.md) |
| Leak | A second life of one boot keeps the fence agent from a dead host. | Fixed | `TestAnotherLifeOfTheSameBootDoesNotShieldADeadMachine` in `internal/hosts` | None. | [Journal](../../journal/bugs/a-second-life-kept-a-dead-host-from-its-fence.md) |
| Leak | A deletion does not wake a sleeping shard, so a chain across shards goes at one layer in 30 s. | Fixed | `TestAChangeWhoseAnswerWaitsForTheBucketWakesItsShard` in `internal/shard` | A shard stays awake while durable callers write. | [Journal](../../journal/bugs/a-deletion-woke-no-sleeping-shard.md) |
| Leak | A rule that keeps one old version, or filters by size, counts as freeing old versions. | Fixed | `TestARuleThatSparesSomeOldVersionsDoesNotExcuseVersioning` in `internal/store/s3` | Such a bucket counts as versioned. | [Journal](../../journal/bugs/a-rule-that-spared-old-versions-passed.md) |
| Leak | An upgrade between a restore and its resume keeps unused layers. | Fixed | `TestAnUnfinishedRestoreIsLeftToTheFirstRelease` in `test`, `TestAMigrationEndsOnlyTheHoldsThatAnEarlierRecoveryHasLeftOver` in `internal/shard` | The upgrade must wait for `gc resume`. The migration makes one call for each link's hold. | [Journal](../../journal/bugs/an-upgrade-before-a-restore-was-resumed-kept-layers.md) |
| Leak | A background job that kept failing was silent, or held up other items. | Fixed | `TestAJobThatKeepsFailingIsAProblemUntilItIsMended` in `internal/server`, `TestDeletionsWithNamesAreFinishedBesideOneThatNeverIs` in `internal/tenancy/retention` | None. | [Journal](../../journal/bugs/a-job-that-kept-failing-was-silent.md) |
| Leak | A snapshot stayed for good if its deletion failed and its successor was abandoned. | Fixed | `TestPassesOverChangesDeleteWhatFullPassesDo` in `internal/tenancy/retention` | A group's abandoned branches wait while the deletion of a displaced snapshot of that group fails. | [Journal](../../journal/bugs/an-abandoned-branch-went-before-what-it-displaced.md) |
| Leak | A salvage forgot the silent hosts. | Fixed | `TestASilentHostIsStillReportedAfterASalvage` in `test`, `TestTheAgentSparesAHostThatWasNotHeardSinceASalvage` in `internal/hosts` | One flag in a row. A host that does not come back after a salvage is reported until it is fenced by hand. | [Journal](../../journal/bugs/a-salvage-forgot-the-silent-hosts.md) |
| Leak | An outage of the bucket just after an upgrade can leave objects that only an operator can delete. | Fixed | `TestAnOutageKeepsNoBlockBelowTheFloor` in `internal/catalog/recovery`, and `TestUpgrades` in `lab/sim` |  | [Journal](../../journal/bugs/an-outage-kept-a-block-below-the-floor.md) |
| Slight | An idle shard kept its log past `log.keep`. | Fixed | `TestAnIdleShardForgetsItsOldEntries` in `internal/shipper` | An idle shard writes at most one small segment for each base. | [Journal](../../journal/bugs/an-idle-shard-keeps-its-log.md) |
| Slight | A stale disk hid salvage's warning about revocations. | Fixed | `TestASalvageWithADiskWarnsOfRevocationsToo` in `test` | Every salvage prints the warning. | [Journal](../../journal/bugs/a-stale-disk-hides-the-warning-about-revocations.md) |
| Slight | `fsck` raised an alarm for a lost sandbox that was in the trash. | Fixed | `TestALostSandboxInTheTrashRaisesNoAlarm` in `test` | None. | [Journal](../../journal/bugs/fsck-raised-an-alarm-for-a-deleted-sandbox.md) |
| Slight | A reader kept a volume's own Firecracker out, or had a suspension fail after it had killed the VM. | Fixed | `TestAReaderNeitherKeepsOutAVolumesOwnVMNorGetsItKilled` in `internal/agent` | A refused suspension pauses its VM for 3 s. | [Journal](../../journal/bugs/readers-of-another-volume-were-misjudged.md) |
| Slight | One fault of the store blocked `keys add-root` until an object was deleted by hand. | Fixed | `TestAddingARootKeyOutlastsAFaultOfTheStore` in `test` | None. | [Journal](../../journal/bugs/one-fault-blocked-adding-a-root-key.md) |
| Slight | `backup list` showed no hole for a lost segment. | Fixed | `TestBackupListShowsTheHoleOfALostSegment` in `test` | It reads a few segments. | [Journal](../../journal/bugs/backup-list-hid-a-lost-segment.md) |
| Slight | A repeated fork is refused once its original is deleted. | Fixed | `TestAForkIsRepeatedAfterItsOriginalHasGone` in `test` | A new fork's row names its original. | [Journal](../../journal/bugs/a-repeated-creation-needed-its-source.md) |
| Slight | Under Yama, a QEMU with `-daemonize` could not start unless it was root. | Fixed | `TestAQEMUThatGoesIntoTheBackgroundStaysADescendantWhileItStarts` in `internal/agent` | Such a `volume qemu` passes no signal on while QEMU starts. | [Journal](../../journal/bugs/yama-kept-a-daemonized-qemu-from-starting.md) |
| Slight | Checkpoints fail once a volume's folder in the state directory is deleted. | Fixed | `TestAVolumeIsSavedAfterItsFolderWasDeleted` in `internal/agent` |  | [Journal](../../journal/bugs/a-deleted-folder-stopped-checkpoints.md) |
| Slight | A lack of descriptors makes a node give up old parts of its Raft log, or deny their entries, so replicas are rebuilt. | Fixed | `TestALackOfDescriptorsDoesNotShortenTheLog` in `internal/engine/raft/raftlog` |  | [Journal](../../journal/bugs/a-shortage-was-taken-for-damage.md) |
| Slight | A checkpoint that timed out and then succeeded keeps `agent_volume_failed` on. | Fixed | `TestACheckpointThatSucceedsLateIsNoFailure` in `internal/agent` | None. | [Journal](../../journal/bugs/a-late-success-stayed-a-failure.md) |
| Slight | A repeated `sandbox create` gets `snapshot_deleted` once its source is deleted. | Fixed | `TestASandboxesCreationIsRepeatedAfterItsSourceHasGone` in `test` | None. | [Journal](../../journal/bugs/a-repeated-creation-needed-its-source.md) |
| Slight | For five minutes after an undeletion, a bare `SetName` with `expected` gets `token_expired`. | Fixed | `TestANameThatCameBackCanBeSwappedAtOnce` in `test`, `TestALateRemovalLeavesANameThatCameBack` in `internal/tenancy/retention` | A late `SetName` that was not begun, from a clock that is fast by more than its delay, passes for one from after the undeletion. | [Journal](../../journal/bugs/an-undeletion-blocked-its-names.md) |
| Slight | `attach` exits with 1, not 7, if its timeout ends while the store is down. | Fixed | `TestAnAttachThatTimesOutExitsLikeOtherCommands` in `test` | None. | [Journal](../../journal/bugs/attach-exited-with-1-at-its-timeout.md) |
| Slight | After a retried deletion, fresh usage counts a removed name for up to two seconds. | Fixed | `TestAFreshUsageCountsNoNameOfARetriedDeletion` in `test`, `TestANameThatWentWithItsSnapshotFillsNoQuota` in `internal/tenancy/retention` | A fresh reading takes one more report of shard 0. At a full quota, a new name waits for the namespace's deletions that are under way. | [Journal](../../journal/bugs/usage-counted-a-removed-name.md) |
| Slight | While a role's keys are not replaced, new URLs last only minutes, and `status` does not warn. | Fixed | `TestStatusWarnsOfKeysThatAreNotReplaced` in `test` | Sessions of under 20 minutes always show as a problem. | [Journal](../../journal/bugs/keys-that-were-not-replaced-went-unreported.md) |
| Slight | One lost reply of the store can stall a shard's publishes for 5 s. | Fixed | `TestOneLostReplyToAHeadHoldsUpNoPublish` in `test` | One GET for each repeat that loses to its original. | [Journal](../../journal/bugs/a-lost-reply-stalled-publishes.md) |
| Slight | On PostgreSQL, a base begins again if the store stalls for over 30 s. | Fixed | `TestAViewMayIdleThroughAStallOfTheStore` in `internal/engine/postgres` | A node that freezes during a base holds up vacuum for up to 15 minutes. | [Journal](../../journal/bugs/a-stall-restarted-a-base.md) |
| Slight | `import` calls a named pipe a bad archive if its writer comes later. | Fixed | `TestANamedPipeWaitsForItsWriter` in `internal/image` |  | [Journal](../../journal/bugs/a-pipe-with-a-late-writer-was-called-a-bad-archive.md) |
| Slight | A renewal waits behind a slow checkpoint, which can then get `grant_lapsed`. | Fixed | `TestARenewalDoesNotWaitForAnUpload` in `internal/agent` | None. | [Journal](../../journal/bugs/a-renewal-waited-for-an-upload.md) |
| Slight | Repeating an attach did not mend the previous version's note of a Firecracker. | Fixed | `TestRepeatingAnAttachCompletesTheNoteOfAnEarlierVersion` in `internal/agent` | None. | [Journal](../../journal/bugs/an-older-attachment-did-not-count.md) |
| Slight | Some more texts in UTF-16, or with a byte order mark or CR, were refused. | Fixed | `TestATextInUTF16IsNoSavedVM` in `internal/base/vmstate`, `TestTheIssuedFileMayBeInUTF16` in `internal/security/certs`, `TestVariablesMayComeFromFilesThatWindowsHasSaved` in `internal/cli` | None. | [Journal](../../journal/bugs/more-texts-from-windows-were-refused.md) |
| Slight | The Python SDK refused a byte order mark in its variables. | Fixed | `TestAnSDKsVariablesMayComeFromFilesThatWindowsHasSaved` in `test/sdk` | None. | [Journal](../../journal/bugs/more-texts-from-windows-were-refused.md) |
| Slight | A power cut soon after an open left a nameless, damaged volume. | Fixed | `TestAPowerCutSoonAfterAnOpenLeavesNoDamagedVolume` in `internal/agent/volume` | An open syncs one small file. That was not measured. | [Journal](../../journal/bugs/a-power-cut-after-an-open-left-a-damaged-volume.md) |
| Slight | A close was refused after a squash of the volume's checkpoint. | Fixed | `TestAVolumeClosesIfTheSquashOfItsCheckpointExists` in `internal/agent` | `Snapshot` has the field `replaced_by`. Confirming a deleted checkpoint takes up to three more calls. | [Journal](../../journal/bugs/a-close-was-refused-after-a-squash.md) |
| Slight | A salvage can bring back a sandbox's writer that has no volume. | Fixed | `TestAnAgentGivesUpAPlaceThatASalvageBroughtBack` in `internal/agent` | After a salvage, one call for each close of that boot. | [Journal](../../journal/bugs/a-salvage-left-a-writer-with-no-volume.md) |
| Slight | `salvage import` replaces a snapshot's own label `imported-from` in silence. | Fixed | `TestAnImportReplacesNoLabelInSilence` in `internal/salvage/format4` |  | [Journal](../../journal/bugs/an-import-overwrote-a-label.md) |
| Slight | A recovered `Draft` whose layers a recovery has lost gets `layer_not_sealed`, not `ErrLayersLost`. | Fixed | `TestARecoveredDraftSaysThatItsLayersWereLost` in `internal/agent` |  | [Journal](../../journal/bugs/a-recovered-draft-misreported-its-loss.md) |
| Slight | `namespace delete` leaves a snapshot with over 1,000 names. | Fixed | `TestDeletingANamespaceTakesASnapshotWithPagesOfNames` in `test` | An undeletion brings back only the first 1,000 names. | [Journal](../../journal/bugs/a-snapshot-with-1001-names-outlasted-its-namespace.md) |
| Slight | On a busy cluster, an undeleted snapshot with hundreds of names may not get them all back. | Fixed | `TestNamesComeBackIfEachTryHasTimeForOnlyAFew` and `TestNamesComeBackBesideOneThatNeverDoes` in `internal/tenancy/retention` | One more commit for each 32 names. | [Journal](../../journal/bugs/many-names-never-came-back.md) |
| Slight | `--fork-of` gets `not_granted` for a sandbox or renewed volume that still stands on another namespace's template. | Fixed | `TestARenewedVolumeOnAForeignTemplateCanBeForked` in `internal/agent` | None. | [Journal](../../journal/bugs/a-fork-was-refused-a-foreign-template.md) |
| Slight | One broken connection to the registry ends an import. | Fixed | `TestAnImportOutlastsOneBrokenConnection` in `internal/agent` |  | [Journal](../../journal/bugs/one-broken-connection-ended-an-import.md) |
| Slight | `import` says nothing for two minutes while its registry is silent. | Fixed | `TestAnImportSaysThatItWaitsForItsRegistry` in `internal/agent` |  | [Journal](../../journal/bugs/an-import-waited-in-silence.md) |
| Slight | A command that times out may say that its hold's release got no answer, though it is released. | Fixed | `TestACommandThatTimesOutReportsNoFailedRelease` in `test` |  | [Journal](../../journal/bugs/a-timeout-blamed-a-release.md) |
| Slight | An upload that meets Ceph's quota before the nodes do fails instead of waiting. | Fixed | `TestAnUploadWaitsForABucketsQuota` in `test` |  | [Journal](../../journal/bugs/an-upload-failed-on-a-buckets-quota.md) |
| Slight | An import's token got token_expired for ever. | Fixed | `TestAnImportBeginsAgainOnceItsPublishHasExpired` in `internal/agent` | An import syncs its receipt twice. | [Journal](../../journal/bugs/an-imports-token-was-stuck.md) |
| Slight | A failed open erased the answers of the closed volume of its name. | Fixed | `TestAFailedOpenErasesNoAnswer` in `internal/agent` | None. | [Journal](../../journal/bugs/a-failed-open-erased-a-closed-volumes-answers.md) |
| Slight | The Go SDK no longer built for macOS. | Fixed | `TestTheSDKBuildsForMacOS` in `client` | None. | [Journal](../../journal/bugs/the-go-sdk-did-not-build-for-macos.md) |
| Slight | A repeated plain `gc resume` ends an alarm's pause. | Fixed | `TestOnlyItsOwnFlagEndsAnAlarm` in `internal/shard` | An alarm always needs `--alarm`. | [Journal](../../journal/bugs/a-plain-resume-ended-an-alarm.md) |
| Slight | A snapshot was listed as left, and then deleted. | Fixed | `TestNoDeletionIsRefusedWhileAnotherRemovesTheNames` in `internal/shard` | None. | [Journal](../../journal/bugs/a-snapshot-was-listed-as-left-and-then-deleted.md) |
| Slight | `fsck` counted missing layers twice, and named only 100. | Fixed | `TestFsckCountsAndNamesEachMissingLayerOnce` in `internal/collector` | None. | [Journal](../../journal/bugs/fsck-counted-missing-layers-twice.md) |
| Slight | A starting node raced with its first calls. | Fixed | `TestStoredDataOpens` in `test`, by chance | None. | [Journal](../../journal/bugs/a-starting-node-raced-with-its-first-calls.md) |
| Slight | `import` refused zstd that begins with a skippable frame. | Fixed | `TestZstdMayBeginWithASkippableFrame` in `internal/image` | None. | [Journal](../../journal/bugs/an-import-refused-the-output-of-pzstd.md) |
| Slight | `salvage --database` failed if the URL's first host was silent. | Fixed | `TestReadingTheShardsPassesASilentHost` in `internal/engine/postgres` | Each host has 5 s to connect. | [Journal](../../journal/bugs/a-salvage-never-got-past-a-silent-database-host.md) |
| Slight | The rotation guide's last step removed a comment, and kept the old master key. | Fixed | `TestTheRotationGuideNamesTheLineOfTheOldKey` in `test` | None. | [Journal](../../journal/bugs/the-rotation-guide-kept-the-old-master-key.md) |
| Slight | `prune --dry-run` and `retention plan` listed a snapshot that had just been undeleted. | Fixed | `TestDryRunsLeaveOutWhatWasJustUndeleted`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention` | After its hour, such a snapshot may wait for the rule's next full pass. | [Journal](../../journal/bugs/a-dry-run-listed-what-is-spared.md) |
| Slight | A rolled-back log passes for whole, although other buckets prove otherwise. | Fixed | `TestALogThatIsBehindAnotherBucketsRecordIsNotTakenForWhole` in `test` | With several buckets, a recovery reads each record once more. | [Journal](../../journal/bugs/a-rolled-back-log-passed-for-whole.md) |
| Slight | The TypeScript README failed after the Python one. | Fixed | None runs both on one cluster. |  | [Journal](../../journal/bugs/two-readmes-claimed-one-name.md) |
| Slight | `copy` reported no damage of its source. | Fixed | `TestACopyReportsTheDamageOfItsSource` in `test` |  | [Journal](../../journal/bugs/known-damage-was-not-asked-about.md) |
| Slight | A reboot forgot a grant's renewal. | Fixed | `TestARenewalOutlastsAReboot` and `TestACheckpointJustAfterARebootHasTheRenewedTerms` in `internal/agent` |  | [Journal](../../journal/bugs/recovered-volumes-could-not-be-saved.md) |
| Slight | No alert fired for nodes that started without PostgreSQL. | Fixed | `TestANodeThatKnowsNoShardReportsThatItLeadsNone` in `internal/server/status` | None. | [Journal](../../journal/bugs/no-alert-fired-without-the-database.md) |
| Slight | Damage that `recover` had seen was forgotten. | Fixed | `TestARecoveryGivesTheLogANewBase` in `test` | Each shard writes a base after a recovery. | [Journal](../../journal/bugs/damage-that-recover-saw-was-forgotten.md) |
| Slight | After `gc accept-loss`, `gc resume` could be refused for a layer that was back. | Fixed | `TestAcceptLossSparesALayerThatWasPutBack` in `test`, which shows it only by chance |  | [Journal](../../journal/bugs/a-layer-that-was-back-still-stopped-a-resume.md) |
| Slight | An import is refused as too large because the cache has filled the state disk. | Fixed | `TestTheCacheGivesWayToAnImport` in `internal/agent` | Imports evict the cache. | [Journal](../../journal/bugs/the-cache-kept-room-from-imports.md) |
| Slight | `gc status` failed at a failover, and blamed the bucket. | Fixed | `TestAChangeOfLeaderIsNotShownAsAnUnconfirmedCollector` in `test` | None. | [Journal](../../journal/bugs/gc-status-failed-at-a-failover.md) |
| Slight | During an upgrade from cb26539d, `DeleteNamespace` can leave named snapshots as `changed`, although nobody has changed them. | Fixed | `TestUpgrade` in `test` | Programs of cb26539d are no longer served. | [Journal](../../journal/bugs/an-old-page-leaves-named-snapshots.md) |
| Slight | After an outage longer than the token window, a checkpoint, `push` or `squash` that has waited exits with 4, although a repeat works. A squash can leave both snapshots. | Fixed | `TestACheckpointOutlastsTheExpiryOfTheAgentsOwnTokens` in `internal/agent`, `TestPushAndSquashGetOverTheExpiryOfTheirOwnTokens` in `test` | None. | [Journal](../../journal/bugs/own-tokens-expired-in-an-outage.md) |
| Slight | A push exited with 1 when the store froze for a minute. | Fixed | `TestTheCheckOfAnIndexWaitsForAFrozenStore` in `volume/cache` |  | [Journal](../../journal/bugs/a-push-gave-up-on-a-frozen-store.md) |
| Slight | The refusal of a directory of 8dea747 advised an empty bucket, and did not name `salvage import`. | Fixed | `TestTheFilesOfAnUnreleasedVersionAreRefused` in `test` |  | [Journal](../../journal/bugs/a-refusal-advised-an-empty-bucket.md) |
| Slight | A second rotation by the guide leaves the retired master key on every node. | Fixed | `TestTheRotationGuideNamesTheLineOfTheOldKey` in `test` |  | [Journal](../../journal/bugs/a-second-rotation-kept-the-retired-key.md) |
| Slight | `status` can report an object as unaccounted for after it was deleted. | Fixed | `TestAnObjectThatWentAfterItsListingIsNotUnaccountedFor` in `internal/collector` | Eight listings for an object that has no row, and whose HEAD fails. | [Journal](../../journal/bugs/a-deleted-object-was-unaccounted-for.md) |
| Slight | With a retired master key last in the file and a stale disk, a salvage moved the keyring back to that key. | Fixed | `TestAStaleDiskMovesNoKeyringBackToARetiredMasterKey` in `internal/security/keyring` | A backup from before a rotation needs `keys rotate` first, even with disks. | [Journal](../../journal/bugs/a-backup-brings-a-retired-master-key-back.md) |
| Slight | For some seconds after an agent's restart, `status` omits its problems. | Fixed | `TestStatusNamesAHostAtRiskThroughItsAgentsRestart` in `internal/agent` | A problem that a restart has mended shows for some seconds more. | [Journal](../../journal/bugs/a-restarted-agent-reports-no-problems.md) |

## Found since 1d1ce3a

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
|  | `fsck` reported unreadable layers when the store died during its sample. | Fixed | `TestASampleBlamesNoLayerForAnOutage` in `internal/collector` | None. | [Journal](../../journal/bugs/fsck-blamed-layers-for-an-outage.md) |
|  | A close by name and ID left a volume whose record a power cut had emptied. | Fixed | `TestACloseFindsAVolumeThatHasLostItsName` in `internal/agent` | None. | [Journal](../../journal/bugs/a-close-missed-a-damaged-volume.md) |
|  | Just after a recovery, a request that cited a lost hold was refused for good. | Fixed | `TestNoHoldHasCertainlyEndedBeforeItsShardServes` in `internal/catalog` | None. | [Journal](../../journal/bugs/a-cited-hold-was-denied-before-the-doubt.md) |
|  | On a store that repeats checksums unchecked, a layer with wrong bytes was sealed. | Fixed | `TestAChecksumThatTheStoreHasNotCheckedSealsNothing` in `test` | One PUT for each node, each half hour. | [Journal](../../journal/real-stores.md) |
|  | A lack of descriptors, memory or space was taken for damage. | Fixed | `TestALackOfDescriptorsIsNoHole` in `internal/engine/raft/raftlog` | None. | [Journal](../../journal/bugs/a-shortage-was-taken-for-damage.md) |
|  | After a failed read, a pin answered with no marks, so a rule kept too much. | Fixed | `TestAPinFailsIfItsMarksCannotBeRead` in `internal/shard` | None. | [Journal](../../journal/simulation.md) |
| restored-links-leak | An upgrade between a restore and its `gc resume` leaves holds that no link has. | Fixed | See above. |  | [Journal](../../journal/loose-ends.md) |
|  | After a salvage, deletion did not wait for a broken volume. | Fixed | `TestABrokenVolumeGetsItsHoldBackAfterASalvage` in `internal/agent/volume` | A volume with no readable record holds up that resume. | [Journal](../../journal/loose-ends.md) |
|  | A mistaken resume after an upgrade on old disks let snapshots' parents go. | Fixed | `TestAMistakenResumeAfterAnUpgradeLosesNothingThatOtherShardsRelyOn` in `internal/shard` | That resume takes a call for each link, name and fence. | [Journal](../../journal/loose-ends.md) |
|  | A salvage took an empty shard 0 for the catalog. | Fixed | `TestUncleanUpgradeBeforeARestoreIsLoaded` in `test` | None. | [Journal](../../journal/loose-ends.md) |
|  | An open that was denied in a doubt kept its sandbox's place. | Fixed | `TestAnOpenThatADoubtLeavesUndecidedIsRepeatedUntilItsPlaceIsFree` in `client` | None. | [Journal](../../journal/loose-ends.md) |
|  | After a rollback of the bucket, a journal's grants all waited for it. | Fixed | `TestGrantsAreEarlyAgainOnceALowerGroupHasWrittenToTheBucket` in `client` | None. | [Journal](../../journal/loose-ends.md) |
| late-resume | A late `gc resume` vouches for a later unclean stop. | Fixed | `TestALateResumeVouchesForNoLaterStop` in `internal/shard` |  | [Journal](../../journal/breaking-the-log.md) |
| early-link-of-old-leader | An old leader published on a link whose hold a recovery could lose. | Fixed | `TestALinksPinIsEarlyOnlyIfItsShardAsksForThat` in `internal/shard` | An old leader's new link waits for the bucket. | [Journal](../../journal/breaking-the-log.md) |
| question-in-one-bucket | A copy took a further bucket from its idle original. | Fixed | `TestTheOriginalHearsACopyThatSharesAnyOfItsBuckets` in `internal/store` | Each node reads each bucket once a second. | [Journal](../../journal/breaking-the-log.md) |
| deposed-fence-agent | A deposed shard 0 powered live hosts off. | Fixed | `TestAGroupThatCannotWriteItsHeadPowersNoHostOff` in `internal/hosts` | The fence agent does not run during an outage. | [Journal](../../journal/breaking-the-log.md) |
| unshipped-setting | A recovered shard went by an earlier quota, rule or time in the trash. | Fixed | `TestASettingIsAcknowledgedOnlyOnceEachShardsCopyIsShipped` in `internal/server`, `TestNoShardHearsOfATimeInTheTrashThatIsNotShipped` in `internal/shard` | Each setting takes a write on each shard. | [Journal](../../journal/breaking-the-log.md) |
|  | A roll call named every group as shard 0's, so a holder could lose a hold. | Fixed | `TestAnOldClusterWakes` in `lab/sim` | None. | [Journal](../../journal/simulating-the-log.md#what-it-found) |
|  | A deposed group confirmed deletions, and let a named snapshot go. | Fixed | `TestAnswersThatOthersActOnWaitEvenIfTheyWriteNothing` in `internal/shard` | A change that finds nothing to do waits for a write of the head. | [Journal](../../journal/simulating-the-log.md#what-it-found) |
|  | A history that did not serve called tickets invalid. | Fixed | `TestCopies` in `lab/sim` | None. | [Journal](../../journal/simulating-the-log.md#what-it-found) |
|  | Disks from the founding began a shard again once its head was deleted. | Fixed | `TestCopies` in `lab/sim` | A new shard reads its mark once more. | [Journal](../../journal/simulating-the-log.md#what-it-found) |
| trash-on-an-old-leader | An old leader deleted for good what was meant for the trash. | Fixed | `TestNothingSkipsTheTrashDuringAnUpgrade` in `test` | A deletion into the trash takes one more round trip, and two if it is relayed. | [Journal](../../journal/bugs/an-old-leader-deleted-for-good-what-was-meant-for-the-trash.md) |
| script-displaced-after-release | A stale push displaced a script's checkpoint after its release. | Fixed | `TestAScriptKeepsItsLastCheckpointOnceItHasEnded` in `internal/tenancy/retention`, `TestAScriptsCheckpointCountsAsReleasedAtTheMigration` in `internal/catalog/migrate` | The release of such a hold rewrites its snapshot's row, and the migration reads every snapshot. Neither was measured. | [Journal](../../journal/bugs/a-stale-push-displaced-a-scripts-checkpoint-after-its-release.md) |
| undelete-loses-names | A killed `undelete` left the snapshot without its names. | Fixed | `TestAnInterruptedUndeletionGetsItsNamesBack` in `internal/tenancy/retention`, `TestTrash` in `test` | Each shard looks at one more table every second. | [Journal](../../journal/bugs/a-killed-undelete-left-the-snapshot-without-its-names.md) |
| undo-takes-killed-run | Undoing a salvage took the rows of a run that had been killed. | Fixed | `TestASalvageThatTookTwoRunsCanBeUndone` in `test` | None. | [Journal](../../journal/bugs/undoing-a-salvage-took-the-rows-of-a-run-that-had-been-killed.md) |
| unnamed-lineage | A salvage went back to the base of a deposed leader. | Fixed | `TestASalvagePassesOverALineageThatNoHeadHasNamed` in `internal/shipper` | A damaged log may be replayed once more. | [Journal](../../journal/bugs/a-salvage-went-back-to-the-base-of-a-deposed-leader.md) |
| corrected-salvage-forgets-hosts | Correcting a salvage forgot writers and tickets. | Fixed | `TestWritersKeepTheirPlacesWhenASalvageThatWentTooFarIsCorrected` in `internal/agent`, `TestTheDisksKeepTheTicketsAndWritersThatAnEarlierSalvageLost` in `internal/catalog/mend` | One more replay for each salvage that is undone. A sandbox that was closed while it did not exist needs a takeover. | [Journal](../../journal/bugs/correcting-a-salvage-forgot-writers-and-tickets.md) |
| sequence-of-undone-history | A writer from an undone history could replace a sandbox's head. | Fixed | `TestAWriterFromAnUndoneHistoryCannotReplaceTheHead` in `internal/catalog/mend` | Such a sandbox needs a takeover. | [Journal](../../journal/bugs/a-writer-from-an-undone-history-could-replace-a-sandboxs-head.md) |
| repeated-open-closes | A repeated open freed the place of a running writer. | Fixed | `TestARepeatedOpenThatIsRefusedItsBaseFreesNoPlaceInUse` in `internal/shard` | None. | [Journal](../../journal/bugs/a-repeated-open-freed-the-place-of-a-running-writer.md) |
| retried-open-promised | A retried open was promised a place that it had lost. | Fixed | `TestSandboxes` in `test` | None. | [Journal](../../journal/bugs/a-retried-open-was-promised-a-place-that-it-had-lost.md) |
| large-reply-turned-away | A pin with a large reply could be forgotten in an overload. | Fixed | `TestACallWhoseReplyWasTooLargeDoesNotCountAsTurnedAway` in `internal/transport/mux` | None. | [Journal](../../journal/bugs/a-pin-with-a-large-reply-could-be-forgotten-in-an-overload.md) |
| lost-open-holds-base | A lost open that was never answered leaves a hold. | Fixed after cb26539d | `TestALostOpenThatWasNeverAnsweredLeavesNoHold` in `internal/shard` | Only room: the base stays until the hold is released or its holder is fenced. | [Journal](../../journal/bugs/a-lost-open-that-was-never-answered-leaves-a-hold.md) |
| too-old-volume | An upgrade took an older agent's volume for damaged. | Fixed | `TestAnAgentDoesNotStartOnAVolumeThatIsTooOld` in `internal/agent` | None. | [Journal](../../journal/bugs/an-upgrade-took-an-older-agents-volume-for-damaged.md) |
| cloud-hypervisor-push | `push` and `restore` did not know Cloud Hypervisor's VM. | Fixed | `TestPushRefusesWhatItWouldHaveToGuess` in `test` | None. | [Journal](../../journal/bugs/push-and-restore-did-not-know-cloud-hypervisors-vm.md) |
| undeleted-checkpoint-purged | An undeleted checkpoint was purged with its sandbox. | Fixed | `TestSandboxes` in `test` | It does not rejoin the sandbox's log if that is undeleted later. | [Journal](../../journal/bugs/an-undeleted-checkpoint-was-purged-with-its-sandbox.md) |
| guessed-window | A fast clock shortens a window that an upgrade has raised. | Fixed | `TestAFastClockShortensNoWindowThatAnUpgradeHasRaised` in `internal/catalog` | After an upgrade from format 8 or 9, retention can be late by one token window. | [Journal](../../journal/bugs/a-fast-clock-shortens-a-window-that-an-upgrade-has-raised.md) |
| untagged-holder | A holder with no tag can share its number. | Fixed | `TestAHolderWithNoTagSharesNoNumberAfterARollback` in `internal/shard` | Each leader asks shard 0 once about each holder that has no tag. | [Journal](../../journal/bugs/a-holder-with-no-tag-can-share-its-number.md) |
| killed-restore-mixes | A killed restore leaves old and new files. | Fixed | `TestAKilledRestoreLeavesNoMixture` in `files` | A kill may leave files missing. | [Journal](../../journal/bugs/a-killed-restore-leaves-old-and-new-files.md) |
| unbegun-late-setting | Of two settings that were not begun, the late one has only its date. | Fixed | `TestASettingThatWasNotBegunOverwritesNothing` in `internal/tenancy/retention`, `TestARestoreLetsNoLateSettingUndoACorrection` in `test` | A caller of the bare API must begin its changes. | [Journal](../../journal/bugs/a-late-setting-that-was-not-begun-has-only-its-date.md) |
| unfenced-delete-list | A late write took a layer off the delete list. | Fixed | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | At most one more write of the list in an epoch. | [Journal](../../journal/bugs/a-late-write-took-a-layer-off-the-delete-list.md) |
| sixteen-lost-squashes | A name forgets its original after sixteen squashes. | Fixed | `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard` | After an upgrade, nothing is condemned until every shard has a base. | [Journal](../../journal/bugs/a-name-forgets-its-original-after-sixteen-squashes.md) |
| refounded-shard | A shard that has lost its head and its disks is founded again. | Fixed | `TestAShardThatHasLostItsHeadAndItsDisksIsNotFoundedAgain`, `TestADatabaseIsNotGivenAnEmptyShardForOneWhoseHeadIsLost`, `TestADamagedHeadIsNamedAndTheDisksCanGoOnBesideADeadNode` in `test` | One more PUT when a process first leads a shard. | [Journal](../../journal/bugs/a-shard-that-lost-its-head-and-its-disks-was-founded-again.md) |
| old-head-replaces-disk | A head that was rolled back replaces the last good disk. | Fixed | `TestAnOldHeadDoesNotReplaceTheLastDisk` in `test` | None. | [Journal](../../journal/bugs/an-old-head-replaced-the-last-disk.md) |
| takeover-of-a-whole-log | With PostgreSQL, `recover --from-disks` discards a log that is whole. | Fixed | `TestAnOldDatabaseDiscardsNoLogThatIsWhole` in `test` | Old disks under a whole head and a damaged segment need `salvage`. | [Journal](../../journal/bugs/from-disks-discarded-a-log-that-was-whole.md) |
| superseded-database | A recovery's claim stops the old database for good. | Fixed | `TestTheOldDatabaseCanBeRecoveredAfterAnotherWasLoaded` in `test` | None. | [Journal](../../journal/bugs/a-claim-stopped-the-old-database-for-good.md) |
| new-founders | The runbook starts new nodes that the bucket refuses. | Fixed | `TestNodesAtNewAddressesRecoverWithTheOldFounders` in `test` | None. | [Journal](../../journal/bugs/the-runbook-started-new-nodes-that-were-refused.md) |
| unwatched-log | Nobody notices a damaged log until a recovery needs it. | Fixed | `TestFsckFindsThatALogCannotBeLoaded` in `test` | Each object of the log is read once more, and all that a recovery needs at least twice a day. | [Journal](../../journal/bugs/nobody-notices-a-damaged-log.md) |
| nameless-proof | A proof that names nobody works for any host. | Fixed | `TestAProofThatNamesNobodyIsOfNoUseToAnotherHost` in `internal/server/auth` | None. | [Journal](../../journal/bugs/a-proof-that-names-nobody-works-for-any-host.md) |
| foreign-release-closes | A release by somebody else can close a volume. | Fixed | `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention` | Loss: if somebody releases an open volume's hold, and an unfenced stale host then opens the sandbox, `--keep-last` can delete the volume's checkpoint. | [Journal](../../journal/bugs/a-release-by-somebody-else-can-close-a-volume.md) |
| silent-cluster | A restore ends a cluster that is silent. | Fixed | `TestAClusterThatWakesDuringASalvageNeitherShipsNorDeletes` and `TestASalvageOverASilentClusterCanBeUndone` in `test` | A salvage still ends such a cluster, but its log keeps all that it has acknowledged. | [Journal](../../journal/bugs/a-restore-ends-a-cluster-that-is-silent.md) |
| revived-before-report | A revived checkpoint of an open volume can still count as closed. | Fixed | `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention` | Lost data: after a forced start, an unfenced stale host can displace the last checkpoint of an open volume. | [Journal](../../journal/bugs/a-revived-checkpoint-can-still-count-as-closed.md) |
| unlisted-earlier-backup | A short listing hides an earlier version's backup. | Fixed | `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard` | After an upgrade, nothing is condemned until every shard has a base. | [Journal](../../journal/bugs/a-short-listing-hides-an-earlier-versions-backup.md) |
| stale-host-opens-again | A stale host that opens its sandbox again looks like a rollback. | Fixed | `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention` | Loss: `--keep-last` deletes the new host's checkpoint if that host had closed the volume or rebooted before the stale one began, or is fenced while it is open, or closed it before the nodes' upgrade, unless the stale host was fenced first. | [Journal](../../journal/bugs/a-stale-host-that-opens-again-looks-like-a-rollback.md) |
| all-disks-old | A replicated shard forgets its last commits if every disk that had them goes back. | Fixed in 0d6e72ab | `TestOldDisksBesideAReplicaThatLagsLoseNoCommit` in `internal/engine/raft`, `TestOldDisksOfAReplicatedShardForgetNoHold` in `internal/shard` | Loss of the holds since the last ownership record, and of nothing else that was acknowledged; `wait_for_store = "always"` turns that into a stop. | [Journal](../../journal/bugs/all-disks-of-a-replicated-shard-go-back.md) |
| unrecorded-copy | An earlier version's copy is not known to be one. | Fixed | `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard` | After an upgrade, nothing is condemned until every shard has a base. | [Journal](../../journal/bugs/an-earlier-versions-copy-is-not-known-to-be-one.md) |
| new-host-waits-for-shard-0 | A host that has just registered waits for shard 0. | Fixed after cb26539d | `TestAHostThatHasJustRegisteredIsServedWithoutShardZero` in `test` | A registration takes two more round trips. | [Journal](../../journal/bugs/an-idle-host-waits-for-shard-0-after-all-nodes-restart.md) |
| idle-host-waits-for-shard-0 | An idle host waits for shard 0 after all nodes restart. | Fixed | `TestAnIdleHostIsServedAfterAllNodesRestartWithoutShardZero` in `test` | Each node keeps a file of hosts. A host that registers in the half second before shard 0 goes down still waits for it. | [Journal](../../journal/bugs/an-idle-host-waits-for-shard-0-after-all-nodes-restart.md) |
| older-report-withdrawn | An older command withdraws an older agent's report of a volume at risk. | Fixed | `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/an-older-command-withdraws-an-older-agents-report.md) |
| image-with-no-witness | An unreadable record ends a mapped image on a host with no witness. | Fixed | `TestAnImageOutlivesItsRecordWithNoWitness` in `volume` | Lost data: a running VM's reads of its memory fail, and its layers are collected if no snapshot or other hold keeps them. | [Journal](../../journal/bugs/an-unreadable-record-ends-an-image-with-no-witness.md) |
| unknown-silent-agent | gc resume cannot wait for an agent that it does not know. | Fixed | `TestDeletionWaitsForASilentAgentThatIsYoungerThanTheBackup` in `internal/agent` | If shard 0's log and disks have lost its newest rows too, the hosts that only those knew are not waited for. `salvage` says so. | [Journal](../../journal/bugs/gc-resume-cannot-wait-for-an-agent-that-it-does-not-know.md) |
| redirected-bucket | The addresses of most nodes come to lead to a copy of the bucket. | Open, and an assumption | `TestACopyThatEveryNodeComesToHaveGetsNoLayers` in `internal/store` | No design tells it from a move. [The guarantees](../../docs/reference/guarantees.md#what-it-assumes) have the argument. | [Journal](../../journal/bugs/most-addresses-come-to-lead-to-a-copy-of-the-bucket.md) |
| superseded-on-old-disks | Old disks lose a snapshot together with its successor. | Fixed | `TestARecoveryFromOldDisksKeepsASnapshotsSuccessor` in `test` | None. | [Journal](../../journal/bugs/old-disks-lose-a-snapshot-with-its-successor.md) |
| no-stored-list | Old disks start a second history if a move has left no trace in the bucket. | Fixed | `TestOldDisksStartNoSecondHistoryWithoutAStoredList` in `internal/engine/raft`, `TestOldDisksOfAShardThatMovedBeforeTheUpgradeWait` in `test` | A replicated cluster of format 8 or 9 must be stopped cleanly before its upgrade. | [Journal](../../journal/bugs/old-disks-start-before-a-member-list-is-stored.md) |
| lost-release-keeps-hold | A lost release keeps a memory file's hold. | Fixed | `TestAMemoryFileThatIsClosedDuringAKillLeavesNoHold`, `TestTheSearchForLostHandlesSparesAMappedMemoryFile` in `internal/agent` | Less than a loss: before Linux 6.9, a snapshot's layers can stay in the bucket until the agent's mount ends. | [Journal](../../journal/bugs/a-lost-release-keeps-a-memory-files-hold.md) |
| refused-rm-over-quota | A refused deletion loses a name over its quota. | Fixed | `TestADeletionThatIsRefusedAtTheLastMomentLeavesTheNames` in `test`, `TestTrash` in `lab/sim` | While a snapshot's shard is down, a deletion that has begun keeps its names away. | [Journal](../../journal/bugs/a-refused-rm-loses-a-name-over-its-quota.md) |
| reserve-outlives-tombstone | A reserve outlived its copy's tombstone. | Fixed | `TestWhatIsSupersededGoesWhileANodeIsDownAndNothingIsLost` in `test`, `TestTheMigrationEndsReservesOnceEveryShardHasABase` in `internal/shard` | After an upgrade, nothing is condemned until every shard has a base. | [Journal](../../journal/bugs/a-reserve-outlived-its-copys-tombstone.md) |
| no-vm-memory | A snapshot without the VM keeps its memory. | Fixed | `TestACheckpointWithoutTheVMHasNoneOfItsMemory` in `internal/agent`, `TestAnOmittedFileIsInNoLayerAndStaysInTheVolume` in `volume` | Less than a loss or a wrong answer: whoever may read the snapshot can read the VM's last saved memory. | [Journal](../../journal/bugs/a-snapshot-without-the-vm-keeps-its-memory.md) |
| K58 | Clients believe a revoked node that still has its address. | An assumption | None | No design tells the thief from the node. [The guarantees](../../docs/reference/guarantees.md#what-it-assumes) have the argument. | [Journal](../../journal/bugs/clients-believe-a-revoked-node.md) |
| revocation-lost-everywhere | Every node that knew forgets a revocation. | Fixed | `TestNodesThatAllHaveOldDisksServeNoRevokedCredential` in `internal/server/auth` | If half of the nodes restart at once while the store is down, callers wait for the store. | [Journal](../../journal/bugs/every-node-forgets-a-revocation.md) |
| token-on-two-shards | One token serves two requests on two shards. | Not promised | `TestATokenServesOneRequestOnEachShard` in `test` | Both answers are right. The guarantees promise `token_mismatch` on one shard. | [Journal](../../journal/bugs/one-token-serves-two-shards.md) |
| only-slow-replies | Only slow replies leave the store's time behind. | Fixed | `TestASlowReplyDoesNotSetTheStoresTimeBack/IfItIsTheFirst` in `internal/store` | While all the store's replies are slow, a fast caller can date its snapshot ahead by as much. | [Journal](../../journal/bugs/only-slow-replies-leave-the-stores-time-behind.md) |
|  | A backup of two formats skipped the wait for old DELETEs. | Fixed in 4c3ba1d0 | `TestARestoreWaitsForTheDeletesOfAShardThatWasNotUpgraded` in `test` | Restoring a backup from the middle of an upgrade from format 8 may wait 20 minutes, like one from before it. | [Journal](../../journal/bugs/a-backup-of-two-formats-skipped-the-wait-for-deletes.md) |
|  | A capture trusted memory that was not its VM's. | Fixed in 5fc11796 | `TestAFirecrackerThatWasLoadedElsewhereIsSavedWhole`, `TestAFirecrackerGetsNoMemoryThatAnotherProcessWrote`, `TestAFirecrackerGetsNoMemoryThatIsWrittenDuringItsCapture`, `TestQEMUGetsNoMemoryThatAnotherProcessWrote`, `TestAFirecrackerThatIsSavedInTwoVolumesIsWholeInBoth` in `internal/agent` | Each checkpoint of a Firecracker that has booted is a full snapshot, which pauses it for longer and needs room for all its memory, and after another process has written to `memory.diff`, either VMM's next checkpoint takes all pages. | [Journal](../../journal/bugs/a-capture-trusted-memory-that-was-not-its-vms.md) |
|  | A changed volume passed for "as opened". | Fixed in 1fa13fa3 | `TestAChangedVolumeIsNotAsOpenedAtTheEndOfACheckpoint` in `volume`; `TestQEMUIsNotResumedDuringACapture` in `internal/agent` | `PrepareQemu` answers `unavailable` while a checkpoint of an unchanged volume with a saved VM is being captured. | [Journal](../../journal/bugs/a-changed-volume-passed-for-as-opened.md) |
|  | A checkpoint assumed too much of its base. | Fixed in e7b3c29f | `TestAFileThatACheckpointCutsBelowAWriteStaysReadable`, `TestEndingACheckpointThatHasReplacedAFileChangesNoByte`, `TestTheDataOfLostLayersStaysEncrypted` and `TestACheckpointKeepsToTheReadersIndexBudget` in `volume` | None. | [Journal](../../journal/bugs/a-checkpoint-assumed-too-much-of-its-base.md) |
| checkpoint-before-registering | A checkpoint just after a restore was refused. | Fixed in 33acc204 | `TestACheckpointJustAfterARestoreIsNotRefused`, `TestACheckpointThatARestoreInterruptsIsNotRefused`, `TestNoCallJustAfterARestoreIsRefused`, `TestASnapshotThatARestoreHasLostIsNotFound`, `TestAFencedHostSavesNothingJustAfterARestore`, `TestACheckpointJustAfterAForcedStartIsNotRefused` in `internal/agent`, `TestASecondRestoreWhileRegisteringEndsNoLife` in `internal/agent/life`, `TestARestoreJustAfterAPublishLosesNoWrite` in `volume` | An agent passes on the catalog's `not_found` only after a second try and two heartbeats, unless it says that a snapshot does not exist. | [Journal](../../journal/bugs/a-checkpoint-just-after-a-restore-is-refused.md) |
|  | A checkpoint made no room while the volume's status was read. | Fixed in acc5589c | `TestACheckpointMakesRoomBesideABriefReader` in `volume/overlay`, `TestScatteredHolesKeepTheAgentWithinItsMemory` in `internal/agent` | If more than half of a volume's budget for changes is used, its checkpoint waits up to 5 s for the reads that are under way. | [Journal](../../journal/bugs/a-checkpoint-made-no-room-while-the-status-was-read.md) |
| released-before-upgrade | A checkpoint that was released before the upgrade has no writer. | Fixed in 8e49d21b | `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen`, `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsNextHasOtherLabels` and `TestAnEarlierCheckpointFromBeforeTheUpgradeIsNotKeptForEver` in `internal/tenancy/retention` | A call between nodes; the first listing of a checkpoint from before the upgrade asks every shard twice for each host, takes up to 8 s more for a page, and writes a row; such a checkpoint counts as open until all shards are upgraded and have answered, and while its host runs any volume whose last checkpoint was then deleted or squashed. | [Journal](../../journal/bugs/a-checkpoint-that-was-released-before-the-upgrade-has-no-writer.md) |
|  | A checkpoint was confirmed although a restore had lost it. | Fixed in 38486c1a | `TestARestoreJustAfterAPublishLosesNoWrite` in `volume` | None. | [Journal](../../journal/bugs/a-checkpoint-was-confirmed-although-a-restore-had-lost-it.md) |
|  | A client's own repeat reached the next volume. | Fixed in fb931958 | `TestTheClientsOwnRepeatReachesNoLaterVolume` in `internal/agent`; `TestAVolumeObjectStandsForOneVolume` in `test/sdk` | A call that names a volume without its ID first lists the host's volumes. `PrepareQemuRequest` has a new field `id`, which an older agent ignores. | [Journal](../../journal/bugs/a-clients-own-repeat-reached-the-next-volume.md) |
|  | A close of a free name could close the next volume. | Fixed in cb1d6ef0 | `TestACloseOfAFreeNameClosesNoLaterVolume` in `client/agentclient` | None. | [Journal](../../journal/bugs/a-close-of-a-free-name-could-close-the-next-volume.md) |
|  | `tidemark heartbeat` withdrew an older agent's report of a volume at risk, and the volume was destroyed. | Fixed in 566a3192 | `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/a-command-withdrew-an-older-agents-report.md) |
|  | A count of holds missed the requests that were under way. | Fixed in 5ea460e0 | `TestACountDoesNotMissTheRequestsThatAreUnderWay` in `internal/shard`, `TestTheft` in `test` | None. | [Journal](../../journal/bugs/a-count-of-holds-missed-requests-under-way.md) |
|  | A record that witnesses had denied counted once they were down. | Fixed in f3a77dd6 | `TestARecordThatWitnessesHaveDeniedIsNotPutToThemAgain` in `internal/ownership` | If a record's confirmation fails, the shard waits for the next round's record, which takes up to a second. | [Journal](../../journal/bugs/a-denied-record-counted-once-its-witnesses-were-down.md) |
| direct-file-differs | A directly written file differs from its checkpoints. | Fixed in 2fbd2a7f | `TestAnAcceptedCheckpointHasWhatADirectlyWrittenFileReads`, `TestAcceptingALossLeavesADirectlyWrittenFileAlone` and `TestAcceptingALossNeitherDropsNorIgnoresStoresToAnUncachedFile` in `internal/agent` | After a kill without resends, `accept_loss` is refused while a cached page of such a file differs from the volume, or if the file cannot be reached through the mount. | [Journal](../../journal/bugs/a-directly-written-file-differs-from-its-checkpoints.md) |
|  | A failed hole left the page cache wrong. | Fixed in 3c98e7c3 | `TestAFileAndItsCheckpointAgreeAfterAFailedHole` in `internal/agent` | None. | [Journal](../../journal/bugs/a-failed-hole-left-the-page-cache-wrong.md) |
|  | A failed restore left its directory half new. | Fixed in 6a423478 | `TestFiles` in `test` | One more link and unlink for each file that is replaced. Where no hard link can be made, the file's name is missing for an instant. | [Journal](../../journal/bugs/a-failed-restore-left-its-directory-half-new.md) |
|  | A false 404 bound a new node to the cluster before a restore. | Fixed in fac20ce4 | `TestAFalse404BindsNoNewNodeToAnEarlierGeneration` in `internal/store`, `TestAFalse404LetsNoEarlierGenerationDeleteABackup` in `internal/store` | One listing at a node's first start, and one before each batch of backups is deleted. | [Journal](../../journal/bugs/a-false-404-bound-a-new-node-to-the-old-cluster.md) |
|  | One false 404 or lost reply stopped a restore. | Fixed in 37dcd1e8 | `TestARestoreOutlastsFalse404sAndLostReplies` in `test`, `TestAPatientBucketBelievesNo404AboutWhatIsListed` in `internal/store` | The commands that work on the bucket take 0.4 s longer for each object that is rightly absent. | [Journal](../../journal/bugs/a-false-404-stopped-a-restore.md) |
|  | A fast clock dated a link's new token far ahead. | Fixed in 64b6439a | tests that went with [the rounds](../../journal/without-rounds.md) | A shard whose horizon is more than a window behind may need one more round to settle. | [Journal](../../journal/bugs/a-fast-clock-dated-a-links-token-far-ahead.md) |
|  | A fenced holder's hold came back while deletion was paused. | Fixed in c4c22e46 | `TestAFencedHoldIsNotTakenForALostOne` in `test` | None. | [Journal](../../journal/bugs/a-fenced-hold-came-back-during-a-pause.md) |
|  | A forced start lost what a lost snapshot had superseded. | Fixed in 4c3ba1d0 | `TestAForcedStartKeepsWhatALostSnapshotHadSuperseded` and `TestASupersededSnapshotsLayersGoOnceEveryReplicaHasItsSuccessor` in `test`, tests that went with [the rounds](../../journal/without-rounds.md) | While a replica is down or behind, the layers of what a squash, a rule or `prune` deletes stay in the bucket and count against quotas, until that replica has caught up or is replaced. Such a deletion waits up to 50 ms for each shard's replicas. Two calls between nodes have new fields. | [Journal](../../journal/bugs/a-forced-start-lost-what-a-lost-snapshot-had-superseded.md) |
| forced-past-learner | A forced start passed over a learner's complete log. | Fixed in a49f9b36 | `TestAForcedStartCanBeginFromALearner`, `TestAForcedStartCanBeginFromAReplicaThatWasRemoved`, `TestAForcedStartCanBeginFromARemovedReplicaAlone`, `TestAVoterThatHasGoneBackWaitsBesideALearnerThatHasNot`, `TestAForcedStartNamesALearnerThatIsAbsent`, `TestARemovedReplicaGoesOnceTheShardHasALeader` in `internal/engine/raft`, `TestWhenALearnerHoldsAColdStart` in `internal/engine/raft/cluster` | A cold start waits for a learner in reach to open its files, and needs an operator if that one knows of commits that no voter has. While versions are mixed, a forced start from a replica with no vote needs the new version on that node and on the one that is asked. | [Journal](../../journal/bugs/a-forced-start-passed-over-a-learners-log.md) |
| aside-not-forced | A forced start passed over files that were set aside. | Fixed in 091a26d2 | `TestAForcedStartCanBeginFromFilesThatWereSetAside`, `TestFilesCanBeBroughtBackOnANodeThatWasGivenAnotherReplica`, `TestFilesThatWereBroughtBackGoOnceTheShardHasALeader`, `TestFilesThatAreSetAsideDisplaceNoneWhileTheShardHasNoLeader` in `internal/engine/raft` | Nodes have one more call among themselves. `force-start` is refused until an operator has renamed or moved such files, and while a node that is up does not answer that call. | [Journal](../../journal/bugs/a-forced-start-passes-over-files-that-were-set-aside.md) |
|  | A forgotten holder was shown under another ID. | Fixed in 649b484e | `TestAForgottenHolderIsShownUnderItsOwnID` in `internal/shard`, `TestAGuessAtAForgottenHoldersIDIsCorrected` in `internal/shard` | A hold's row has up to three more bytes for its holder's home, and rows of format 8 are read as before. | [Journal](../../journal/bugs/a-forgotten-holder-was-shown-under-another-id.md) |
|  | A fork of the latest checkpoint was refused. | Fixed in 1fa13fa3 | `TestTheLatestCheckpointCanBeForkedAsSoonAsItIsNamed` in `volume` | A fork that is made during a checkpoint cites one more hold. | [Journal](../../journal/bugs/a-fork-of-the-latest-checkpoint-was-refused.md) |
|  | A full state disk gave no reason. | Fixed in 554aa0be | `TestCallsThatFindTheStateDiskFullCanBeRepeated` in `internal/agent` | None. | [Journal](../../journal/bugs/a-full-state-disk-gave-no-reason.md) |
|  | A horizon that caught up forgot fresh deletions. | Fixed in 8eed9a17 | `TestScripts` in `internal/catalog`, with the script `window` | None. | [Journal](../../journal/bugs/a-horizon-that-caught-up-forgot-fresh-deletions.md) |
| own-open-volume | A host displaced its own open volume. | Fixed in 9a25e573 | `TestTwoOpenVolumesOfOneHostEachKeepTheirLastCheckpoint` and `TestAStaleWriterThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention` | A caller that names its writer and never releases its hold keeps that writer's last snapshots until it is fenced. | [Journal](../../journal/bugs/a-host-displaced-its-own-open-volume.md) |
|  | A host that registered during an upgrade was refused by the old nodes. | Fixed in f425e387 | `TestAHostThatRegistersDuringAnUpgradeCanUseEveryShard` in `test` | Shard 0 has one more row, and holders get no tags until every node has once answered. | [Journal](../../journal/bugs/a-host-that-registered-during-an-upgrade-was-refused.md) |
|  | A killed attach lost the replacement of a hold that it was given. | Fixed in c4c22e46 | `TestAKilledAttachTakesOverTheReplacementOfAGivenHold` in `test` | `attach HOLD` now needs a directory for its journal, as any other `attach` does. | [Journal](../../journal/bugs/a-killed-attach-lost-its-replacement.md) |
|  | A killed `rm` leaves the snapshot without its names. | Fixed | none, since nothing was changed | The user must delete the snapshot by its ID, since its name is gone. | [Journal](../../journal/bugs/a-killed-rm-leaves-the-snapshot-without-its-names.md) |
|  | A killed server lost mapped stores on old kernels. | Fixed in dc430a31 | `TestAWritebackThatDiesWithItsServerRefusesCheckpoints` in `internal/agent` | Before Linux 6.9, after the server has been killed, each volume that had a file open for reading and writing, as every running VM has, needs one checkpoint with `accept_loss`. Upgrades and newer kernels are not affected. | [Journal](../../journal/bugs/a-killed-server-lost-mapped-stores-on-old-kernels.md) |
|  | A label lost its carriage return. | Fixed in 5a3aa405 | `TestFlagsMeanWhatTheySay` in `internal/cli` | The command line refuses a label that has a carriage return. The API and the SDKs still take one. | [Journal](../../journal/bugs/a-label-lost-its-carriage-return.md) |
|  | A late placeholder overwrote a sealed layer. | Fixed in 72a0f7f4 | `TestALatePutHarmsNoSnapshotIfTheStoreIgnoresItsCondition` in `test` | Of two minor bugs of quotas, S6 is open again, and S19 needed another fix. No release had placeholders. | [Journal](../../journal/bugs/a-late-placeholder-overwrote-a-sealed-layer.md) |
| fast-late-setting | A late setting from a fast clock passed for a fresh one. | Fixed in 80c689ff | `TestALateSettingFromAFastClockUndoesNothing` and `TestAFastClockBlocksNoCorrection` in `internal/tenancy/retention` | After a change from a fast clock, an older SDK is refused until its own clock has caught up, which takes at most five minutes. The command line is not. | [Journal](../../journal/bugs/a-late-setting-from-a-fast-clock-passes-for-fresh.md) |
|  | A lost copy undid a later deletion. | Fixed in 4ba6b6e0 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | If a snapshot's name was once moved to a copy, and that copy's shard is down while the snapshot is deleted, its layers stay until the next backup. | [Journal](../../journal/bugs/a-lost-copy-undid-a-later-deletion.md) |
|  | A lost holder passed while shard 0 was down. | Fixed in 03537305 | `TestAHolderTakesNoFirstHoldUntilShard0HasKeptItsNumber` in `internal/shard`, `TestANodeThatStartsWithoutShardZeroCopiesTheListOfHosts` in `test` | While shard 0 is down, a holder that no running node knows gets `unavailable` on the shards where it has no hold. That is one which registered in the half second before, or any if all nodes have restarted since. It was already so for hosts under TLS. | [Journal](../../journal/bugs/a-lost-holder-passed-while-shard-0-was-down.md) |
|  | A lost merge stopped every checkpoint. | Fixed in 44c2880a | `TestALostMergeStopsNoCheckpoint`, `TestAVolumeCanBeReadAndSavedIfOnlyItsSealIsLost`, `TestARecoveredHoldIsReadOnItsProof`, `TestAHoldInDoubtWithNoProofStopsNoCheckpoint` and `TestACheckpointThatIsGoneBeforeItsProofLosesNoWrite` in `volume` | Each merge makes one more request. The Go SDK no longer repeats a call whose hold is in doubt and that has no proof: it returns `unavailable` at once. `GetHold` with a proof now gives URLs, marked `lost`, where it refused with `layer_not_sealed`. | [Journal](../../journal/bugs/a-lost-merge-stopped-every-checkpoint.md) |
|  | A missing layer made an open volume count as closed. | Fixed in 732ef459 | `TestAVolumeStaysOpenAfterACheckpointWithAMissingLayer` in `volume` | A checkpoint that fails because a layer is missing keeps its hold until the volume's next checkpoint, its closing, or `gc accept-loss`. A volume's record has the new, optional field `published`. Earlier versions ignore it, and release that hold. | [Journal](../../journal/bugs/a-missing-layer-closed-an-open-volume.md) |
|  | A missing link counted as a clean end. | Fixed in cf676c4c | `TestAKilledServerThatLeftNoLinkRefusesCheckpoints` and `TestAnUpgradeWithoutResendsNeedsNoInode` in `internal/agent` | Before Linux 6.9, an upgrade under a live mount from a release without the link counts as a kill, so each open volume needs one checkpoint with `accept_loss`. Later upgrades and newer kernels are not affected. | [Journal](../../journal/bugs/a-missing-link-counted-as-a-clean-end.md) |
|  | A name went back on the word of another's caller. | Fixed in 3ceaf41e | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | The row that lists a name of a copy has a few more bytes. | [Journal](../../journal/bugs/a-name-went-back-on-the-word-of-anothers-caller.md) |
|  | A node did not mend its copy of the keyring. | Fixed in 6811ce5d | `TestARunningNodeMendsItsOwnCopy` in `internal/security/keyring`, `TestANodeMendsItsCopyWhateverTheBucketSays` in `internal/security/keyring` | A node reads one small file every 2 s. | [Journal](../../journal/bugs/a-node-did-not-mend-its-copy-of-the-keyring.md) |
| forgotten-revocation | A node with an old disk forgot a revocation. | Fixed in f14fe4e5 | `TestANodeWithAnOldDiskServesNoCredentialWhoseRevocationItKnew` in `internal/server/auth`, `TestANodeWithoutTheStoreServesOnlyWithAMajority` in `internal/server/auth` | With TLS, while the store is down, a node that has restarted is no part of a majority until it has heard from the others; `ListRevoked` has one more field. | [Journal](../../journal/bugs/a-node-with-an-old-disk-forgets-a-revocation.md) |
| K48 | A panic in a request to the store ended the node. | Fixed in 6811ce5d | `TestAPanicInARequestReachesItsCaller` in `internal/store`, `TestAPanicFailsOnlyItsBackup` in `internal/backup` | None. | [Journal](../../journal/bugs/a-panic-in-a-request-to-the-store-ended-the-node.md) |
| former-writer-unlisted | A partial listing took an older volume for closed. | Fixed in b730b9ce | `TestAVolumeOfAnEarlierFormatKeepsItsCheckpointsWhileAShardIsDown` in `internal/tenancy/retention` | Another host's snapshots displace a checkpoint from before the upgrade only once a pass has listed every shard. | [Journal](../../journal/bugs/a-partial-listing-took-an-older-volume-for-closed.md) |
|  | A plain deletion during a squash left no reserve. | Fixed in 5a8260d0 | tests that went with [the rounds](../../journal/without-rounds.md), `TestARestoreHasANameWhoseOriginalWasDeletedDuringItsSquash` in `test` | Deleting a snapshot whose name has moved to a copy takes a few more calls between shards, and up to 4 s more while a copy's shard is down. While that copy has a name, the original's layers stay until the next backup, or until the copy is deleted. If the copy is lost in that time, the original comes back. `ConfirmSuccessors` has a new field. | [Journal](../../journal/bugs/a-plain-deletion-during-a-squash-left-no-reserve.md) |
|  | A power cut undid the close of a volume. | Fixed in f608ed3a | `TestAClosedVolumeStaysClosedAfterAPowerCut` in `volume` | Closing a volume waits for one flush of its directory. | [Journal](../../journal/bugs/a-power-cut-undid-the-close-of-a-volume.md) |
|  | A process vouched for a commit that it never got back. | Fixed in dc924f8f | `TestAProcessThatCatchesUpAfterALossVouchesForNothing` and `TestALogThatReachedItsFloorOnlyInMemoryIsNotKept` in `internal/engine/raft`, `TestModels` in `lab/model` | The first epoch after full disks waits for new reports, which takes up to about half a second. | [Journal](../../journal/bugs/a-process-vouched-for-a-commit-that-it-never-got-back.md) |
| loss-not-yet-reported | A publish was confirmed before another shard had reported a loss. | Fixed in eab924b8 | `TestNoPublishIsConfirmedBeforeALossIsReported` and `TestALossThatIsAcceptedHasNotEnded` in `internal/tenancy/retention` | Every publish reads its chain, one whose chain has layers on other shards makes a call and an empty commit on each, and while such a shard is down it takes 250 ms longer and needs the end of each of those objects from the store. | [Journal](../../journal/bugs/a-publish-is-confirmed-before-a-loss-is-reported.md) |
| reboot-by-reason | A reboot was known by the words of a fence. | Fixed in 9a25e573 | `TestAFenceIsNoRebootForItsReason`, `TestAFenceOfAnUnknownKindDisplacesNothing` and `TestARecalledFenceDisplacesNothing` in `internal/tenancy/retention` | One field in `FenceHost` and a flag in a holder's row; after a fence that a recovery has recalled, or a node of the previous version has recorded, a dead host's last checkpoints stay until the sandbox is next opened. | [Journal](../../journal/bugs/a-reboot-was-known-by-the-words-of-a-fence.md) |
| returned-hold-closes, lost-move-closes | A recovery closed the volumes whose checkpoints it had lost. | Fixed in 1812c71b | `TestAVolumeStaysOpenIfARestoreLosesItsLastCheckpoint` in `internal/agent`; `TestAVolumeStaysOpenWhileAShardMayHaveLostIt` in `internal/tenancy/retention` | The holds that a recovery has brought back stay while any volume of their host is at risk, and up to four minutes longer if its agent restarts meanwhile; a volume that has left a shard, and that no shard has, keeps its checkpoints there until every shard is resumed. | [Journal](../../journal/bugs/a-recovery-closed-the-volumes-whose-checkpoints-it-lost.md) |
|  | A recovery removed a name whose files a copy had. | Fixed in 36d58e05 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | `Resync` returns `replaced_by`. A name that a recovery has moved keeps a small row until it is set again, and each step takes the recovery one more round. | [Journal](../../journal/bugs/a-recovery-removed-a-name-whose-files-a-copy-had.md) |
|  | A refused forced start was repeated too soon. | Fixed in d0dcbf07 | `TestAForcedStartCanBeginFromFilesThatWereSetAside` in `internal/engine/raft` | None. | [Journal](../../journal/bugs/a-refused-forced-start-was-repeated-too-soon.md) |
|  | A refused `rm` had removed the name. | Fixed in 233a9c86 | `TestARefusedDeletionLeavesTheNames` in `test` | `rm` and `prune --named` make one more change for each name, before they remove any. | [Journal](../../journal/bugs/a-refused-rm-had-removed-the-name.md) |
| release-taken-for-close | A release was taken for a close. | Fixed in 7a164215 | `TestAVolumeWhoseLaterCheckpointsAreDeletedKeepsAnEarlierOne`, `TestAVolumeKeepsItsLastCheckpointsWhenItsAgentIsUpgraded`, `TestAVolumeThatMovesWhileItIsLookedForStaysOpen`, `TestAnOpenWriterKeepsItsCheckpointOnAShardThatMissedItsMove` and `TestRetentionWithSeveralHostsAndPartitions` in `internal/tenancy/retention` | A table, and a call to every other shard in each second in which a shard's volumes close; a volume that closes while any shard is down, or runs an earlier version, counts as open until that is over; a volume that has named no writer counts as open while a fork of its last checkpoint on its own host is. | [Journal](../../journal/bugs/a-release-can-be-taken-for-a-close.md) |
| release-outlives-checkpoint | A release can outlive the checkpoint that allowed it. | Fixed in b3d25c24 | `TestAVolumeStaysOpenIfAReleaseOutlivesTheCheckpointThatAllowedIt` and `TestAReleaseBeforeTheResumeIsACloseAsOfTheResume` in `internal/tenancy/retention` | A volume that is closed on any shard between a recovery or an unclean stop and its resume counts as open until that resume, so `--keep-last` keeps its last checkpoints that long; the answer to `ListMoves` has two more fields, which earlier versions ignore. | [Journal](../../journal/bugs/a-release-can-outlive-the-checkpoint-that-allowed-it.md) |
|  | A repaired volume lacked mapped stores. | Fixed in dfbb86e0 | `TestARepairedVolumeIsNotCheckpointedWithoutItsMappedStores` in `internal/agent` | A volume that a server could not adopt while a file was open for reading and writing needs `--accept-loss` once after its repair. | [Journal](../../journal/bugs/a-repaired-volume-lacked-mapped-stores.md) |
|  | A repaired volume read writes that had failed. | Fixed in 9fe7a6d6 | `TestARepairedVolumeReadsNoWriteThatHasFailed` in `internal/agent` | If a server has found a broken volume, a write that fails with `ESTALE` through a write-only descriptor can take a second. | [Journal](../../journal/bugs/a-repaired-volume-read-writes-that-had-failed.md) |
|  | A repeated call accepted a later loss. | Fixed in 56ea0cbf | `TestARepeatAcceptsNoLaterLoss` in `internal/agent` | `CheckpointVolumeRequest` has the new field `started_unix_ms`. A call with `accept_loss` syncs a note. If the agent restarts before it has accepted the loss, it is refused, and needs a new token. | [Journal](../../journal/bugs/a-repeated-call-accepted-a-later-loss.md) |
|  | A repeated checkpoint got a snapshot of another lifetime or mode. | Fixed in bf582bfe | `TestARepeatMustAskForTheSameLifetimeAndMode` in `internal/agent`, `TestATokensModeOutlivesADeathDuringThePublish` in `volume` | A repeat that leaves out the first request's lifetime, `as_is` or VMM now gets `token_mismatch`. A volume's record and its receipts have one more field, which earlier versions ignore. | [Journal](../../journal/bugs/a-repeated-checkpoint-ignored-its-lifetime-and-mode.md) |
| repeated-delete | A repeated DELETE took a copy that was put back. | Fixed in 04c6861c | `TestAllLayersOfALargeDeletionStayListed` in `internal/collector`, `TestARecoveryHeedsEverySegmentOfTheList` in `internal/collector`, `TestARecoveryHeedsASegmentThatExpiresDuringItsScan` in `internal/collector`, `TestALayerThatIsDeletedAgainIsListedForLonger` in `internal/collector`, `TestASegmentOfTheDeleteListExpires` in `internal/store`, `TestADeleteIsDatedFromBeforeTheLastOwnershipRecord` in `test` | A shard writes one more object for every 25,000 deletions and makes one more listing a minute; a recovery looks up every layer that was deleted in the last 20 minutes; and a leader that has written no ownership record for 15 minutes deletes nothing. | [Journal](../../journal/bugs/a-repeated-delete-takes-a-copy-that-was-put-back.md) |
|  | A repeated lookup found the next volume of a name. | Fixed in 56ea0cbf | `TestARepeatedLookupFindsNoLaterVolume` in `internal/agent` | `ListVolumesRequest` has the new field `started_unix_ms`, and a volume's record says when it was made. If the host's clock is stepped during a call, or set back before a restart of the agent, that call may treat a young volume as closed. | [Journal](../../journal/bugs/a-repeated-lookup-found-the-next-volume-of-a-name.md) |
| replaced-hold-closes | A replaced hold was taken for a close. | Fixed in db26a858 | `TestAVolumeWhoseHoldIsReplacedStaysOpen` in `internal/tenancy/retention` | The release of a writer's last hold looks through the other holds of its layer, and a pin of a layer reads that layer's snapshot; a volume counts as open while its holder has any pin of its last layer. | [Journal](../../journal/bugs/a-replaced-hold-was-taken-for-a-close.md) |
|  | A rescued page could land on a hole. | Fixed in 2fbd2a7f | `TestSavingLostStoresUndoesNoZeroing` and `TestALossCanBeAcceptedWhileAFileIsWritten` in `internal/agent`, and `TestASpanSetMissesExactlyWhatWasNotAdded` in `internal/agent/volumefs` | After a kill without resends, `accept_loss` reads a file's cached pages a second time if it has saved any. While it runs, the server keeps a list of the ranges that are changed. | [Journal](../../journal/bugs/a-rescued-page-could-land-on-a-hole.md) |
|  | A reserve ended when its successor was displaced in turn. | Fixed in a2eab380 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | While a replica lags, more of the layers that a rule or `prune` has deleted stay in the bucket. | [Journal](../../journal/bugs/a-reserve-ended-when-its-successor-was-displaced-in-turn.md) |
|  | A reserve named only one of its successors. | Fixed in 070f1bb3 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | While a replica lags, the reserve of a displaced snapshot takes about ten more bytes for each snapshot that is kept in its place. | [Journal](../../journal/bugs/a-reserve-named-only-one-of-its-successors.md) |
|  | A reserve trusted the listing of backups. | Fixed in c9364e1d | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | A shard reads one small object, or the newest backup's manifests, before it ends reserves. | [Journal](../../journal/bugs/a-reserve-trusted-the-listing-of-backups.md) |
|  | A reserve went by the wrong backup. | Fixed in 3ceaf41e | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | A backup has one more row for each shard. | [Journal](../../journal/bugs/a-reserve-went-by-the-wrong-backup.md) |
|  | A restore left another VM beside its disks. | Fixed in 22bfb422 | `TestFiles` in `test`, in its case `AnotherVMIsInTheDirectory` | Restoring a whole snapshot that has no `state` is refused if the directory has one, and either of them has `memory`. | [Journal](../../journal/bugs/a-restore-left-another-vm-beside-its-disks.md) |
| squash-after-backup | A restore lost what was squashed since the backup. | Fixed in d6dfa510 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | Where there are backups, a squash frees its old layers and their quota only at the next backup, and until then the shard lists the backups every 5 s. Elsewhere it frees them half a second later. The catalog has a new table, and each backup two more small requests on each shard. | [Journal](../../journal/bugs/a-restore-loses-what-was-squashed-since-the-backup.md) |
|  | A restore lost a name that a squash had moved. | Fixed in c9364e1d | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | A name that a squash has moved has one more row, in a new table, and each move of a name reads that table. | [Journal](../../journal/bugs/a-restore-lost-a-name-that-a-squash-had-moved.md) |
|  | A restore reused the name of one that an earlier version had made, and that was undone. | Fixed in 739623dc | `TestARestoreAfterAnUndoneOneIsAnotherCluster` in `internal/store` | Every restore now needs nodes that know attempts. To restore onto older nodes, use their own `backup restore`. | [Journal](../../journal/bugs/a-restore-reused-the-name-of-an-earlier-versions.md) |
|  | A restore with more shards could not be undone, and a second restore never started. | Fixed in 0e6022a0 | `TestASalvageWithMoreShardsCanBeUndone` in `test`, `TestAShardIsFoundedOnlyInTheClustersInWhichItHasServed` in `internal/store` | `backup restore` writes one small object for each shard. After it has taken over shard 0, `force-start` waits up to 15 s for shards that did not answer. | [Journal](../../journal/bugs/a-restore-with-more-shards-could-not-be-undone.md) |
|  | A restored cluster counted the backups of the one that was given up. | Fixed in cb1d6ef0 | `TestARestoredClusterDoesNotCountEarlierBackupsAsRecent` in `internal/backup` | A manifest has one more field, which earlier versions ignore. | [Journal](../../journal/bugs/a-restored-cluster-counted-the-old-ones-backups.md) |
|  | A revived checkpoint's volume was open as another writer. | Fixed in 91b6580b | `TestARevivedCheckpointIsKeptWhileItsVolumeIsOpenAsAnotherWriter` in `internal/tenancy/retention` | If no shard remembers a writer that has not named itself, each listing searches its holder's holds until none matches. Its checkpoints may stay meanwhile, also for another volume of that holder. | [Journal](../../journal/bugs/a-revived-checkpoints-volume-was-open-as-another-writer.md) |
|  | A revived original expired before its name came back. | Fixed in 8eed9a17 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | A reserve stays while a snapshot that it waits for has a missing or damaged layer. `ConfirmSuccessors` returns `unusable`, and `Resync` the expiries of lost snapshots. | [Journal](../../journal/bugs/a-revived-original-expired-before-its-name-came-back.md) |
|  | A revived snapshot had forgotten its writer. | Fixed in 97767672 | `TestARevivedCheckpointIsKeptFromAHostThatOverlappedItsVolume` in `internal/tenancy/retention` | A reserve's reference has a value of about a hundred bytes, which earlier versions ignore. A revived checkpoint may stay until a writer begins after the next listing. | [Journal](../../journal/bugs/a-revived-snapshot-had-forgotten-its-writer.md) |
|  | A revived snapshot's token had expired. | Fixed in 556ed3b1 | `TestATokenIsAnsweredWhileItsSnapshotMayComeBack` in `internal/catalog` | A publish's record lasts as long as its snapshot's reserve. If an earlier version ends that reserve, the record may stay for good. It keeps no layer, and its answer is true. | [Journal](../../journal/bugs/a-revived-snapshots-token-had-expired.md) |
| K28 | A root key was added to a keyring that had gone back. | Fixed in f808d07c | `TestNoRootKeyIsAddedToAKeyringThatHasGoneBack` in `test` | The bucket has one small object for each root key that is added. If `keys add-root` fails halfway, an operator must delete that. | [Journal](../../journal/bugs/a-root-key-was-added-to-a-keyring-that-had-gone-back.md) |
| rule-request-too-large | A rule that keeps many snapshots never deleted. | Fixed in b730b9ce | `TestARuleThatKeepsManySnapshotsOfManySandboxesDeletesTheRest` in `internal/tenancy/retention` | A rule that keeps more than 125 deletes in smaller batches, of 16 at the least. | [Journal](../../journal/bugs/a-rule-that-keeps-many-snapshots-never-deleted.md) |
|  | A restore after an undo accepted the undone cluster's disks, and served without the backup. | Fixed in 4c90fa89 | `TestASalvageOverASilentClusterCanBeUndone` in `test`, `TestARestoreAfterAnUndoneOneIsAnotherCluster` in `internal/store` | `backup restore` writes one more small object, and a restored node reads one more every two seconds. A restore that follows an undone or interrupted one needs nodes of this version. | [Journal](../../journal/bugs/a-second-restore-accepted-the-undone-clusters-disks.md) |
|  | A second restore gave a waiting call a final refusal. | Fixed in 199649fc | `TestASecondRestoreWhileRegisteringEndsNoLife` in `internal/agent/life` | None. | [Journal](../../journal/bugs/a-second-restore-gave-a-waiting-call-a-final-refusal.md) |
|  | A restore after an undo waited for the undone cluster's last commit. | Fixed in 4c90fa89 | `TestASalvageOverASilentClusterCanBeUndone` in `test` | A restored shard that has stored no member list yet reads one more object when it starts. | [Journal](../../journal/bugs/a-second-restore-waited-for-the-undone-clusters-commit.md) |
|  | A segment of the local store's log had no bound on its keys. | Fixed in 61e5da2c | `TestASegmentEndsWhenItHasManyKeys` in `internal/store/localstore` | None. | [Journal](../../journal/bugs/a-segment-of-the-local-stores-log-had-no-bound-on-its-keys.md) |
|  | A server started without its state directory. | Fixed in 5be5779c | `TestAServerWaitsForAStateDirectoryThatIsAway` in `internal/agent` | If the state directory or its file `mount` is lost under a running agent, the next server does not start, and VMs wait until the agent has mounted afresh. If only `volumes` is lost, the operator must remove `files` too. | [Journal](../../journal/bugs/a-server-started-without-its-state-directory.md) |
| forced-in-election | A shard could be forced to start while it was electing a leader. | Fixed in 27cb6f9e | `TestAShardThatIsElectingALeaderCannotBeForced` in `internal/engine/raft/cluster` | If a majority runs and still elects no leader, as when a disk hangs, the operator must stop the node at fault before forcing the start. | [Journal](../../journal/bugs/a-shard-could-be-forced-during-an-election.md) |
|  | A shard that was added during a pause, or by a restore, deleted at once. | Fixed in 91ee1129 | `TestAShardThatIsAddedDuringAPauseIsPaused` and `TestAShardThatARestoreAddsIsPaused` in `test` | `JoinShard` has two new fields. | [Journal](../../journal/bugs/a-shard-that-was-added-during-a-pause-deleted-at-once.md) |
|  | A short listing still ended a reserve. | Fixed in b6e32027 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | Each shard has one more row, and one more commit for each backup. A new reserve ends only after its copy's shard has answered, and after any backup, deleting all backups by hand no longer frees reserves. | [Journal](../../journal/bugs/a-short-listing-still-ended-a-reserve.md) |
|  | A slow backup was pruned and then listed. | Fixed in cb1d6ef0 | `TestABackupThatIsPrunedWhileItIsWrittenIsNotListed` in `internal/backup` | Each pruned backup leaves a small note in the bucket for a day. | [Journal](../../journal/bugs/a-slow-backup-was-pruned-and-then-listed.md) |
|  | One slow clock kept the shards from settling after a crash. | Fixed in 21bd0cac | tests that went with [the rounds](../../journal/without-rounds.md) | The reply to a resync has a new field. | [Journal](../../journal/bugs/a-slow-clock-kept-the-shards-from-settling.md) |
| slow-new-leader | A slow new leader backdated snapshots. | Fixed in f131fb81 | `TestASlowNewLeaderBackdatesNoSnapshot` in `test` | Each decision reads the store's clock, from memory. | [Journal](../../journal/bugs/a-slow-new-leader-backdates-snapshots.md) |
| slow-reply-backdates | A slow reply set the store's time back. | Fixed in 41f05517 | `TestASlowReplyDoesNotSetTheStoresTimeBack` in `internal/store` | A small step back of the store's clock is noticed only with the next prompt reply. | [Journal](../../journal/bugs/a-slow-reply-set-the-stores-time-back.md) |
|  | A slow shard had live holds replaced and released. | Fixed in 37dcd1e8 | `TestAHoldThatIsOnlyUnconfirmedStays` in `client`, `TestAttachReplacesALostHoldBeforeDeletionResumes` in `test` | `GetHold`'s reply has the new field `lost`. With nodes of the previous version, a `Hold` does not replace itself. | [Journal](../../journal/bugs/a-slow-shard-had-live-holds-replaced.md) |
|  | A slow stop counted as unclean. | Fixed in 2636a482 | `TestASlowStopPausesNoDeletion` in `test` | A node whose stop ends a replicated shard's majority takes up to 20 s to stop if the bucket is down, and not 3 s; one that hears from too few peers waits up to 8 s for them. | [Journal](../../journal/bugs/a-slow-stop-counted-as-unclean.md) |
| foreign-snapshot | A snapshot by a Firecracker's owner took pages from the next checkpoint. | Fixed in e5a2847a | `TestAFirecrackerThatWasSnapshottedElsewhereIsSavedWhole`, `TestAFirecrackerWhoseDiffLacksAPageIsRefused`, `TestAFirecrackerIsNotPausedToWaitForTheStore`, `TestAFirecrackerIsNotKeptPausedByAPageThatNoDiffHas` in `internal/agent` | Every checkpoint of a Firecracker that has booted or has used a balloon is a full snapshot, which pauses it for longer; for one that was loaded, the agent copies all that it has written since, and compares that during the pause. | [Journal](../../journal/bugs/a-snapshot-by-firecrackers-owner-takes-its-dirty-pages.md) |
|  | A spell of lost replies stopped a restore. | Fixed in ee8545cd | `TestARestoreOutlastsASpellOfLostReplies` in `test` | A command that works on the bucket takes 15 s to report a store that does not answer. | [Journal](../../journal/bugs/a-spell-of-lost-replies-stopped-a-restore.md) |
|  | A spent budget refused the checkpoint that would free it. | Fixed in 2bb60c7f | `TestAVolumeThatHasSpentItsBudgetCanBeCheckpointed` and `TestAGuestCannotSpendTheReserve` in `internal/agent`, `TestTheReserveIsBoundedAndEnds` in `volume/overlay` | A volume's maps and changed files can take half as much again as their budget. | [Journal](../../journal/bugs/a-spent-budget-refused-the-checkpoint.md) |
|  | An `rm` that a squash overtook between two names lost one of them. | Fixed in 485e8e6d | `TestADeletionThatASquashOvertakesLeavesTheNamesOnTheCopy` in `test` | Two more calls for each name and squash, only when a deletion has been refused. | [Journal](../../journal/bugs/a-squash-between-two-names-cost-rm-one-of-them.md) |
|  | A squash moved names to a copy that was not checked. | Fixed in cb1d6ef0 | `TestASquashLeavesTheNamesWithTheSnapshotThatStays` in `test` | A squash of a named snapshot has its copy checked twice. | [Journal](../../journal/bugs/a-squash-moved-names-to-a-copy-that-was-not-checked.md) |
|  | A squash never finished on a slow disk. | Fixed in 033c76ff | `TestASquashFinishesThoughEveryAnswerIsSlow` in `test`, `TestARequestWaitsLongerOnlyForAHoldThatItNeeds` in `internal/shard` | If a request needs a shard that hangs, its refusal, or a retry's first answer, comes after 8 to 14 s instead of 2 to 6 s. The SDKs cut their first tries short, so their callers wait 20 to 28 s for it. `DeleteSnapshot` may last 55 s instead of 20 s. | [Journal](../../journal/bugs/a-squash-never-finished-on-a-slow-disk.md) |
|  | A squash's reserve waited only for the copy's replicas. | Fixed in a2eab380 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | No reserve ends while a replica of its own shard or of shard 0 is down or behind. Each review of a page of reserves makes two more calls. | [Journal](../../journal/bugs/a-squashs-reserve-waited-only-for-the-copys-replicas.md) |
| stale-host-displaces-open-volume | A stale host displaced a volume that was still open. | Fixed in 48dab1a1 | `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing`, `TestASandboxThatChangesWritersEndsWithOneSnapshot`, `TestAnOpenWriterKeepsItsCheckpointsOnTheShardThatItHasLeft`, `TestAVolumeFromBeforeTheUpgradeKeepsItsCheckpoint` and `TestOneWrongClockDoesNotDecideWhenAWriterClosed` in `internal/tenancy/retention`, `TestAnOpenVolumeKeepsItsCheckpointFromAnotherHost` in `volume` | Two new tables, which a checkpoint and its release write and a listing for retention reads, five fields in `Snapshot` and two in calls between nodes; a dead host's last checkpoints stay until it is fenced, unless the sandbox is resumed from the last. | [Journal](../../journal/bugs/a-stale-host-displaced-a-volume-that-was-still-open.md) |
|  | A stall made retention pause four times as long. | Fixed in eab924b8 | `TestAStallDoesNotLengthenThePauseAfterAPass` in `internal/tenancy/retention` | Only listing is now followed by a pause, so retention's checks and deletions may take a larger share of the cluster's time. | [Journal](../../journal/bugs/a-stall-made-retention-pause-four-times-as-long.md) |
|  | A stop forgot that the server had been killed. | Fixed in cf676c4c | `TestAStopAfterAKillRefusesCheckpoints` in `internal/agent` | None beyond that of the fix that it completes. | [Journal](../../journal/bugs/a-stop-forgot-that-the-server-had-been-killed.md) |
| hidden-upload | A store that hid an upload got it refused. | Fixed in 73184b87 | `TestASealOutlastsAStoreThatHidesAnObject` and `TestAPublishOutlastsAStoreThatLags` in `test` | `Seal` and `Publish` have the new field `uploaded`, and if the store really loses a new object, the Go SDK and that volume's checkpoints wait for up to ten minutes before they are refused. | [Journal](../../journal/bugs/a-store-that-hid-an-upload-got-it-refused.md) |
|  | A test held up the wrong message. | Fixed in 1bec781b | `TestASlowMessageDeletesNoSnapshotThatWasSeenToBeTheLast` in `test` | None. | [Journal](../../journal/bugs/a-test-held-up-the-wrong-message.md) |
|  | A test of damage assumed that it got the same loop device again. | Fixed in 16ae2cf9 | `TestAVolumeWhoseDirectoryIsDamagedCanBeClosed` in `volume` | None. Only the test was wrong. | [Journal](../../journal/bugs/a-test-of-damage-assumed-the-same-loop-device.md) |
|  | A test of damage shared its disk with other processes. | Fixed in 1418fa6f | `TestAVolumeWhoseDirectoryIsDamagedCanBeClosed` in `volume` | None. | [Journal](../../journal/bugs/a-test-of-damage-shared-its-disk-with-other-processes.md) |
|  | A test waited in vain for a root on a busy shard. | Fixed in 696ec6fe | `TestACopyOfTheBucketWithoutRecordsGetsNoLayers` in `test` | None. The fault was the test's. | [Journal](../../journal/bugs/a-test-waited-for-a-root-on-a-busy-shard.md) |
| test-unmount-hangs | A test waited for other processes to unmount its disk. | Fixed in 65df7d15 | `TestFailedSyncsDestroyNoGoodCopy` and `TestFailingSyncsUnderLoadLoseNothing` in `internal/engine/raft` | None. The product is unchanged. | [Journal](../../journal/bugs/a-test-waited-for-other-processes-to-unmount.md) |
| token-of-a-released-hold | A checkpoint's token made two snapshots if its hold was released while the agent was down. | Fixed in da2e3cd3 | `TestATokenMakesOneSnapshotIfItsHoldIsReleasedDuringARestart` and `TestATokenMakesOneSnapshotIfHoldsAreReleasedAfterADeathAtAnyStep` in `volume` | The Go SDK has one more call, `Journal.KeepPublishes`. No format has changed. | [Journal](../../journal/bugs/a-token-made-two-snapshots-after-its-hold-was-released.md) |
|  | A checkpoint's token made two snapshots if its hold was replaced before the agent died. | Fixed in a11ccebb | `TestATokenMakesOneSnapshotIfItsHoldIsReplacedBeforeARestart` in `volume` | The journal keeps the entry of such a hold until the volume's next checkpoint. No format has changed. | [Journal](../../journal/bugs/a-token-made-two-snapshots-after-its-hold-was-replaced.md) |
| closed-before-first-pass | A volume could close before it was searched for. | Fixed in 59197eed | `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsVolumeClosesBeforeAPass` in `internal/tenancy/retention` | A table with a row for each holder that has closed a volume on the shard, a write with each close, and a field in a call between nodes; the checkpoints of fenced hosts are searched for too; one from before the upgrade stays until its sandbox is next opened, if its host has closed any volume between the beginning of its would-be successor and its first listing. | [Journal](../../journal/bugs/a-volume-can-close-before-it-is-searched-for.md) |
|  | A volume confirmed a checkpoint that a recovery had lost, and dropped its writes. | Fixed in e165eaec | `TestACheckpointThatARecoveryHasLostIsNotConfirmed`, `TestAVolumeKeepsItsWritesIfItCannotHoldItsCheckpoint`, `TestACheckpointIsConfirmedWithoutItsHoldIfItsSnapshotExists` in `volume` | Each checkpoint makes one more read of the catalog. An outage that begins just after the publish now delays the checkpoint, as one that begins just before it does. | [Journal](../../journal/bugs/a-volume-dropped-its-writes-for-a-checkpoint-that-was-lost.md) |
|  | A volume named the checkpoint before the one that it had confirmed. | Fixed in 8fcfc859 | `TestTheStatusNamesAConfirmedCheckpointThatIsNotYetRecorded`, `TestTheStatusNamesAConfirmedCheckpointWhoseHoldIsLost`, `TestACheckpointIsNotConfirmedBeforeTheDiskNamesIt` in `volume` | Each checkpoint makes a symbolic link, and is not confirmed while the disk has no room even for that. | [Journal](../../journal/bugs/a-volume-named-the-checkpoint-before-its-last.md) |
| moves-during-search | A volume that kept moving escaped the search. | Fixed in 59197eed | `TestAVolumeThatKeepsMovingWhileItIsLookedForStaysOpen` and `TestAVolumeThatKeepsMovingWhileItIsSearchedForStaysOpen` in `internal/tenancy/retention` | A write with each move between shards; a search takes up to five rounds, and is left to the next listing if the host closes a volume in each; a writer that no shard remembers costs four more rounds, once. | [Journal](../../journal/bugs/a-volume-that-kept-moving-escaped-the-search.md) |
|  | A volume took no more checkpoints after a restore had lost its draft. | Fixed in 38486c1a | `TestARestoreJustAfterAPublishLosesNoWrite` in `volume` | A draft whose hold has ended stays in the journal of holds until its chain is released. | [Journal](../../journal/bugs/a-volume-took-no-checkpoint-after-a-restore-had-lost-its-draft.md) |
|  | A volume whose ancestor was lost was not reported, and was deleted under its VM. | Fixed in a983c217 | `TestAVolumeWhoseAncestorIsLostIsReportedInTime` in `internal/agent` | `GetHold` has a new field. Agents check their holds every four minutes instead of five, and every five seconds while a layer is missing. After a recovery, `gc resume` waits while any agent reports a volume at risk, unless it is given `--abandon-volumes`. | [Journal](../../journal/bugs/a-volume-whose-ancestor-was-lost-was-not-reported.md) |
|  | A volume with no readable record lost its holds. | Fixed in d146e9da | `TestAVolumeWithNoReadableRecordKeepsItsHolds` in `volume` | Until such a volume is repaired or closed, its host keeps all the images that it had at the start, and all the holds that no record names. Other volumes that are closed meanwhile may count as open. | [Journal](../../journal/bugs/a-volume-with-no-readable-record-lost-its-holds.md) |
|  | A waiting server lost its state directory. | Fixed in e07a5e30 | `TestAServerThatCannotStartWaitsWhileItsDiskIsRepaired` and `TestAServerWaitsForVolumesThatHaveNoNotes` in `internal/agent` | If the subdirectory `volumes` is lost under a running agent, VMs wait until the agent has mounted afresh. Removing `files` is no longer enough. | [Journal](../../journal/bugs/a-waiting-server-lost-its-state-directory.md) |
|  | A writer began only after it had waited. | Fixed in c83d5e4a | `TestAPushThatWaitsAtItsStartDisplacesNoLaterPush` in `test`, `TestAVolumeBeginsWhenItIsAskedFor` in `internal/agent`, `TestAVolumeBeginsBeforeItsCallReachesTheAgent` in `test/sdk`, and `TestAFastClockDoesNotHideTheWaitBeforeABeginning` in `client` | `OpenVolume` and `CreateVolume` have a new field. What was published while a writer waited stays until a later writer displaces it, even if this one was opened from it. | [Journal](../../journal/bugs/a-writer-began-only-after-it-had-waited.md) |
|  | Accepting a loss destroyed cached stores. | Fixed in 56ea0cbf | `TestAcceptingALossSavesTheCachedStores`, `TestARefusedCheckpointDropsNoCachedStores`, `TestAcceptingALossWritesNoPageThatTheVolumeHas` and `TestAcceptingALossLeavesADirectlyWrittenFileAlone` in `internal/agent` | After a kill without resends, the checkpoint with `accept_loss` first compares the cached pages of each affected file with the volume, and is refused if it cannot reach the file through the mount. A file that is written with `O_DIRECT` takes one more note. | [Journal](../../journal/bugs/accepting-a-loss-destroyed-cached-stores.md) |
| accept-on-full-disk | Accepting a loss on a full disk makes it final. | Fixed in 2fbd2a7f | `TestALossCanBeAcceptedOnceAFullDiskHasRoom` in `internal/agent` | None. | [Journal](../../journal/bugs/accepting-a-loss-on-a-full-disk-makes-it-final.md) |
|  | Accepting a loss undid a zeroing. | Fixed in 2c41710a | `TestAcceptingALossUndoesNoZeroing` in `internal/agent` | None. | [Journal](../../journal/bugs/accepting-a-loss-undid-a-zeroing.md) |
|  | A node's address came to lead to a copy of the bucket. | Fixed in de1e4b9e | `TestWitnesses` in `internal/store`, `TestALeaderWhoseAddressComesToLeadToACopyConfirmsNothingThere` in `test` | There is a new call between nodes; each seal, backup object and confirmation of an ownership record waits for it and for one more request to the store, in parallel at half of the cluster's nodes, so the store's load for each seal grows with the cluster; and a peer that hangs can delay a seal by 250 ms, or by 3 s if no other answers. | [Journal](../../journal/bugs/an-address-comes-to-lead-to-a-copy-of-the-bucket.md) |
| forgotten-release | An agent forgot its oldest releases. | Fixed in fc62292a | `TestAnAgentReleasesAHoldThatComesBackFromLongAgo` in `internal/agent`, `TestReleasedHoldsAreRememberedThroughARestartUntilAReboot` in `volume` | The state directory grows by about 30 bytes for each release until the host reboots, which is some 25 MB a day at ten releases a second. | [Journal](../../journal/bugs/an-agent-forgets-its-oldest-releases.md) |
|  | An agent that was upgraded again never answered the roll call. | Fixed in c750075d | `TestDeletionWaitsForAnAgentThatIsSilentThroughARestore`, `TestAVolumeStaysAtRiskWhenItsAgentRestarts`, `TestAnotherAgentsHeartbeatsWithdrawNoReport` in `internal/agent` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/an-agent-that-was-upgraded-again-never-answered-the-roll-call.md) |
|  | An idle Firecracker's capture took another process for it. | Fixed in a654add0 | `TestAnIdleFirecrackerGetsNoMemoryThatIsWrittenDuringItsCapture` in `internal/agent` | None. | [Journal](../../journal/bugs/an-idle-firecrackers-capture-took-another-process-for-it.md) |
| interrupted-change-exit-code | A change that a restore had interrupted was called hopeless. | Fixed in 13f47996 | `TestAChangeThatARestoreInterruptsCanBeAskedForAgain` in `test` | A command whose setting is overtaken exits with 1, and no longer with 4. | [Journal](../../journal/bugs/an-interrupted-change-was-called-hopeless.md) |
|  | An interrupted squash called its snapshot gone. | Fixed in 4f15fe84 | `TestACommandThatARestoreInterruptsDoesNotCallItsSnapshotGone` and `TestAPushWhoseLayerIsLostDoesNotCallItsParentGone` in `test` | A command that takes holds of its own exits with 1, and no longer with 3, if its holder is unknown. A squash that fails with `not_found` makes up to two more requests. | [Journal](../../journal/bugs/an-interrupted-squash-called-its-snapshot-gone.md) |
| old-copy-of-open-volume | An old copy was not traced to its open volume. | Fixed in 59197eed | `TestACopyFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen` and `TestASquashDuringTheUpgradeClosesNoVolume` in `internal/tenancy/retention` | The first listing of a page with copies that an earlier version made over a week ago reads all holds twice; such a copy counts as open until every shard is upgraded, and has done that within 2 s. | [Journal](../../journal/bugs/an-old-copy-was-not-traced-to-its-open-volume.md) |
|  | An old forwarded request never got a final answer. | Fixed in 64b6439a | `TestAForwardedRequestThatIsTooOldForALinkExpires`, `TestAFreshRequestReplacesALinkThatIsTooOld` in `internal/shard` | Such a request is refused even in the few cases in which a later link would have been accepted. Its token is older than the window. | [Journal](../../journal/bugs/an-old-forwarded-request-never-got-an-answer.md) |
|  | An older node led a shard without its newer protections. | Fixed in 89e9378d | `TestUpgradeFromFormat9` in `test` | The row format is now 10. An upgrade from format 9 has no way back, and during it a shard that an upgraded node has led can be led only by upgraded nodes. | [Journal](../../journal/bugs/an-older-node-ignored-newer-protections.md) |
|  | An older SDK's late setting undid a correction. | Fixed in 2cbe112c | `TestALateSettingThatWasNotBegunUndoesNothing` in `internal/tenancy/retention`, `TestASquashKeepsNoOlderSDKFromItsName` in `test` | For five minutes after an SDK or the command line has changed a setting, a caller that skips `BeginChange` gets `token_expired` for that setting. So may a new SDK that calls an older node during an upgrade. Each change writes two more rows. | [Journal](../../journal/bugs/an-older-sdks-late-setting-undid-a-correction.md) |
| older-squash-in-backup | An older SDK's squash during a backup lost its name. | Fixed in a6eea5d5 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | A copy's reference to its head has a few more bytes, `PrepareSnapshot` returns `copy_of`, and every name of a copy has the extra row that only moved names had. | [Journal](../../journal/bugs/an-older-sdks-squash-during-a-backup-loses-its-name.md) |
| wrong-ending | An open volume seemed to have ended earlier. | Fixed in 9a25e573 | `TestAWriterThatClosesDuringAListingKeepsItsCheckpoint`, `TestANodeThatHasAlwaysBeenSlowDoesNotDecideWhenAWriterClosed` and `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention` | A listing reads a writer's row again; a volume that is closed on a node whose clock nothing has confirmed counts as open for one more token window. | [Journal](../../journal/bugs/an-open-volume-seemed-to-have-ended-earlier.md) |
| operators-release-closes | An operator's release closed a volume at once. | Fixed in b8ae6e69 | `TestAVolumeStaysOpenUntilItsAgentCanReplaceAHoldThatWasTakenAway` and `TestAScriptsOwnReleaseIsAClose` in `internal/tenancy/retention` | A field in `Release`; if a sandbox is rolled back on another host within ten minutes after `tidemark release` of its volume's hold, the volume's last checkpoints stay until the next opening. | [Journal](../../journal/bugs/an-operators-release-closed-a-volume-at-once.md) |
| K23 | An outdated member list started a second history. | Fixed in 31b57a7a | `TestAnOutdatedMemberListStartsNoSecondHistory`, `TestAColdStartWaitsForALearnerThatMayHaveBeenPromoted`, `TestDisksFromBeforeAForcedStartDoNotStartAlone`, `TestAListOfASecondHistoryDeletesNoFilesOfTheFirst`, `TestAForcedStartNamesTheNodesThatTheShardHasMovedTo`, `TestAnEmptyNodeStandsInForALearnerThatTheBucketNames` in `internal/engine/raft`, `TestEachRestoreHasMemberListsOfItsOwn`, `TestOnlyTheFirstBucketCanSayThatThereIsNoMemberList`, `TestAMemberListThatIsDamagedOrGoneIsNotTakenForNone` in `internal/store`, `TestOldDisksOfAShardThatHasMovedWait`, `TestAShardWhoseMemberListIsGoneWaits` in `test` | While the first bucket is down, no new replica gets a vote and no cold start elects a leader; nor does a replica get a vote in a shard that its ownership record has stopped; a promotion takes half a second longer; each shard has two more objects, which are written once in a term, and one is read every 10 s; a cold start needs an operator if the list is damaged or gone. | [Journal](../../journal/bugs/an-outdated-member-list-starts-a-second-history.md) |
|  | After a restore was undone, the undone cluster's backups passed for the cluster's own. | Fixed in 4c90fa89 | `TestTheBackupsOfAnUndoneRestoreNeitherPostponeNorDisplaceAny` and `TestABackupOfAnotherAttemptEndsNoReserve` in `internal/backup`, `TestASalvageOverASilentClusterCanBeUndone` in `test` | Manifests have a new field. `backup list` reads one manifest for each backup, and so does pruning for each that it keeps. After a restore, earlier backups stay until the new cluster has `backup_keep` of its own. | [Journal](../../journal/bugs/an-undone-clusters-backups-passed-for-the-clusters-own.md) |
|  | An unreadable record ended a mapped image. | Fixed in 732ef459 | `TestAnImageOutlivesItsRecord` in `volume` | The witness has one more small file for each image. Where there is no witness, the disk is still trusted, and such a record still ends its image. | [Journal](../../journal/bugs/an-unreadable-record-ended-a-mapped-image.md) |
|  | An upgrade gave a volume to a second open. | Fixed in 18b76560 | None, since that version is no longer served | An open with no token that is under way while the agent is upgraded gets `already_exists` if it is repeated. The volume is then open, and the error says so. | [Journal](../../journal/bugs/an-upgrade-gave-a-volume-to-a-second-open.md) |
| postponed-close | Another hold's end postponed a close. | Fixed in 2e0b6589 | `TestAnotherHoldsEndPostponesNoClose` in `internal/tenancy/retention` | A shard that has been resumed has one more row. | [Journal](../../journal/bugs/another-holds-end-postponed-a-close.md) |
|  | Another sender's heartbeat excused a silent agent from the roll call. | Fixed in d0dcbf07 | `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/another-senders-heartbeat-excused-a-silent-agent.md) |
|  | Another sender's heartbeat withdrew a report of a volume at risk, and the volume was destroyed. | Fixed in 941fc693 | `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/another-senders-heartbeat-withdrew-a-report.md) |
|  | `attach` forgot a name when it served its layer. | Fixed in 203dc8ca | `TestAttachRemembersANameAfterItHasServedTheLayer` in `test` | The record of an address has the new, optional field `aliases`, which earlier versions ignore. A run that serves the same layer as a dead run, under another target, keeps its hold after SIGTERM until a client has read from it. | [Journal](../../journal/bugs/attach-forgot-a-name-when-it-served-its-layer.md) |
|  | `attach` forgot the VM of a lost hold. | Fixed in b3584b7b | `TestAttachWaitsForTheVMOfAHoldThatWasLost` in `test` | If an earlier run's hold was lost, or released from another machine, SIGTERM leaves the next run's hold in place until a client has read from it. `tidemark leftovers` lists it. | [Journal](../../journal/bugs/attach-forgot-the-vm-of-a-lost-hold.md) |
|  | Authorizing a call read rows that it did not need. | Fixed in d8066694 | `TestAuthorizingACallAsksOnlyForTheSnapshotsRow` in `internal/server/auth`, `TestTheft` in `test` | `LookUpAgeRequest` has one more field. An earlier node ignores it. | [Journal](../../journal/bugs/authorizing-a-call-read-rows-that-it-did-not-need.md) |
| open-before-upgrade | Checkpoints from before the upgrade were not known to be open. | Fixed in 9a25e573 | `TestAVolumeOfAnEarlierFormatKeepsItsLastCheckpoints`, `TestACopyOfACheckpointFromBeforeTheUpgradeIsKeptToo`, `TestACopyFromBeforeTheUpgradeIsKeptForAWhile`, `TestACopyFromAShardOfThePreviousVersionIsKeptForAWhile` and `TestASandboxOfAnEarlierFormatEndsWithOneSnapshot` in `internal/tenancy/retention` | The release of an upload's hold reads its layer's snapshot; a copy that an earlier version has made stays for a week after its squash, even after a fence, unless the sandbox is resumed from it. | [Journal](../../journal/bugs/checkpoints-from-before-the-upgrade-were-not-known-to-be-open.md) |
| dirty-pages | Dirty pages died with the mount, and the next checkpoint was torn. | Fixed in c8880e2e | `TestACheckpointAfterTheEndOfTheMountIsNotTorn`, `TestAMappingThatEndedBeforeTheMountRefusesNoCheckpoint`, `TestOnlyAForcedStopRefusesCheckpoints` in `internal/agent` | Each open with `O_RDWR` syncs a directory, and after the mount has ended, a volume that had such a file open, as every running VM has, needs one checkpoint with the new `accept_loss`. | [Journal](../../journal/bugs/dirty-pages-die-with-the-mount.md) |
|  | Tests of the engine assumed a steady leader. | Fixed in 59ac7fcf | `TestConformance` in `internal/engine/raft` | None. | [Journal](../../journal/bugs/engine-tests-assumed-a-steady-leader.md) |
|  | Failovers made a rebooted host's earlier life look alive. | Fixed in f608ed3a | `TestARebootDuringFailoversFencesTheEarlierLife` in `internal/agent`, `TestACloneFencesNobodyAfterAStallOfTheCatalog` in `internal/agent` | `Holder` has the new field `not_yet_heard`. A rebooted host fences its earlier life up to three heartbeats later. | [Journal](../../journal/bugs/failovers-made-an-earlier-life-look-alive.md) |
| aside-deleted-after-force | Files that had been set aside were deleted after a forced start from an older log. | Fixed in ad32b4f0 | `TestFilesThatWereSetAsideOutliveAForcedStart`, `TestARemovedReplicaThatCannotBeOpenedMayStillBeRepaired`, `TestFilesThatAreSetAsideAfterAForcedStartAreDeleted` in `internal/engine/raft` | A forced start can leave one more `given-up-…` directory on a node. So can an upgrade, if the shard was ever forced and the earlier version had not yet deleted its `aside`. | [Journal](../../journal/bugs/files-set-aside-were-deleted-after-a-forced-start.md) |
|  | Flags were read otherwise than they were written. | Fixed in cb1d6ef0 | `TestFlagsMeanWhatTheySay` in `internal/cli` | Numbers such as `0x10` are refused. | [Journal](../../journal/bugs/flags-were-read-otherwise-than-they-were-written.md) |
|  | fsck on a losing history reported losses. | Fixed in af80f2ba | `TestFsckOnALosingHistoryReportsNoLoss` in `internal/collector`, `TestTheSampleOfALosingHistoryReportsNoLoss` in `internal/collector`, `TestNoFindingIsConfirmedOnceAnotherHistoryOwnsTheBucket` in `internal/shard` | Where answers wait for the store, an `fsck` that has found a problem gets `unavailable` while the ownership record cannot be written; on any shard it must be able to read that record. | [Journal](../../journal/bugs/fsck-on-a-losing-history-reported-losses.md) |
|  | Full disks paused deletion until an operator came. | Fixed in a4f824ee | `TestProcessesVouchForTheLogsThatTheyHaveKept` and `TestAProcessDoesNotVouchForALogThatHasGoneBack` in `internal/engine/raft`, `TestAColdStartThatCertainlyLostNothingPausesNothing` in `internal/shard`, `TestFullDisks` in `lab/torture`, `TestFullDisks` in `lab/sim` | The nodes' reports have a new field, and the state row a new flag. The first epoch after such a start can wait up to 3 s for those reports. | [Journal](../../journal/bugs/full-disks-paused-deletion-for-good.md) |
|  | gc resume did not wait for a silent agent. | Fixed in cfba3646 | `TestDeletionWaitsForAnAgentThatIsSilentThroughARestore`, `TestAVolumeStaysAtRiskWhenItsAgentRestarts`, `TestAnotherAgentsHeartbeatsWithdrawNoReport` in `internal/agent` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/gc-resume-did-not-wait-for-a-silent-agent.md) |
|  | gc resume forgot a volume at risk, and the volume was destroyed. | Fixed in 17ea3f72 | `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts` | After a salvage, `gc resume` waits for an agent that is not upgraded or has lost its state directory, until it is fenced or `--abandon-volumes` is given. | [Journal](../../journal/bugs/gc-resume-forgot-a-volume-at-risk.md) |
|  | Giving up a copy deleted its intact original. | Fixed in 070f1bb3 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | A tombstone can have a new cause, and `ConfirmSuccessors` returns `lost`. | [Journal](../../journal/bugs/giving-up-a-copy-deleted-its-intact-original.md) |
|  | Handovers were given up too soon on slow disks. | Fixed in c4ddffff | `TestAHandoverSucceedsOnSlowDisks`, `TestAHandoverOnSlowDisksOutlastsOneQuickAcknowledgement` in `internal/engine/raft` | A handover that fails holds up commits for up to four writes of the slower disk, and at most 2.5 s. | [Journal](../../journal/bugs/handovers-gave-up-too-soon-on-slow-disks.md) |
|  | Hosts missed the five minutes of a recovery, and their layers were deleted. | Fixed in 941fc693 | `TestAMissedCheckOfTheHoldsIsMadeUpFor` in `volume`, `TestHeartbeatsAreFrequentWhateverTheCatalogAllows` in `internal/agent/life`, `TestAHoldAsksAgainSoonIfItsShardWasDown` in `client` | An agent asks about each hold just after it starts, and every few seconds after a check that had no answer. It sends a heartbeat at least every 30 s. While a shard is down, the Go SDK renews its holds there every 20 s instead of every four minutes. | [Journal](../../journal/bugs/hosts-missed-the-five-minutes-of-a-recovery.md) |
|  | Adding a master key replaced a symbolic link. | Fixed in 22bfb422 | `TestAMasterKeyIsAddedToTheFileBehindALink` in `internal/security/keyring` | None. | [Journal](../../journal/bugs/keys-add-replaced-a-symbolic-link.md) |
|  | Layers that were given up were deleted in no order. | Fixed in 6bb61516 | `TestLayersThatWereGivenUpAreDeletedLeavesFirst` in `internal/shard`, `TestALayerThatWasGivenUpWaitsForItsChildrenOnOtherShards` in `internal/shard` | A layer that was given up is charged for until the store confirms its deletion, and keeps its ancestors until then; it also waits for the shards of its children, in a new table. | [Journal](../../journal/bugs/layers-that-were-given-up-were-deleted-in-no-order.md) |
|  | Master keys that were added at once were lost. | Fixed in 090f51e1 | `TestNoMasterKeyIsLostIfSeveralAreAddedAtOnce` in `internal/security/keyring` | `keys add` needs a file system with locks. | [Journal](../../journal/bugs/master-keys-that-were-added-at-once-were-lost.md) |
| no-list-later-record | Old disks started a second history under an ownership record that they could not have written. | Fixed in 00f8bb91 | `TestOldDisksWaitUnderARecordThatTheyCannotHaveWritten`, `TestAStartCanBeForcedUnderARecordThatNoDiskHasWritten`, `TestOneLogWithTheRecordedCommitLetsAShardStart`, `TestRowsWithTheRecordedCommitLetAShardStart` in `internal/engine/raft`, `TestOldDisksOfAShardThatMovedBeforeTheUpgradeWait`, `TestOldDisksWithoutAMemberListCanTakeOver` in `test` | Until a shard has stored its first member list, a cold start reads the ownership record, and needs a voter that both has the recorded commit and reaches the store. Old disks, or a damaged record, then need a forced start and not only a takeover, so the shard has one copy until it has rebuilt the others. | [Journal](../../journal/bugs/old-disks-started-under-a-later-ownership-record.md) |
|  | Old readings and siblings hid damage in a successor. | Fixed in fb4f9df7 | `TestARuleKeepsASiblingOfASnapshotOnADamagedParent` in `internal/tenancy/retention`, `TestAnAbandonedReadingHidesNoLaterDamage`, `TestAStuckReadingHidesNoLaterDamage`, `TestAnUnreadableLayerHidesNoDamageInAnother` and `TestALongReadingOutlastsALongPause` in `internal/store` | Before a deletion in favour of a snapshot that does not descend from the doomed one, a node reads that snapshot's whole chain, with its template. | [Journal](../../journal/bugs/old-readings-and-siblings-hid-damage-in-a-successor.md) |
|  | One listing took an open volume for its stand-in, which had ended. | Fixed in f84e3448 | `TestACopyFromBeforeTheUpgradeIsKeptOnceItsStandInHasEnded` in `internal/tenancy/retention` | A listing reads the rows of a writer and its successors a second time if all have ended. Such a checkpoint may stay for one more pass. | [Journal](../../journal/bugs/one-listing-took-a-volume-for-its-stand-in.md) |
|  | Opening a missing snapshot waited for shard 0. | Fixed in 38486c1a | `TestOpeningAMissingSnapshotNeedsNoHeartbeat` in `volume` | None. | [Journal](../../journal/bugs/opening-a-missing-snapshot-waited-for-shard-0.md) |
| resume-from-earlier | Opening an earlier checkpoint counted as a resume. | Fixed in b730b9ce | `TestAHostThatOpensAnEarlierCheckpointDisplacesNothing` and `TestAHostThatOpensACopyOfTheLastCheckpointDisplacesIt` in `internal/tenancy/retention` | One field in a listing and in a copy's reference to its head; if a host that was taken for dead makes another checkpoint, the one from which its sandbox was resumed may stay until that host is fenced. | [Journal](../../journal/bugs/opening-an-earlier-checkpoint-counted-as-a-resume.md) |
|  | Prune blamed its request for a loss. | Fixed in 554aa0be | `TestPruneKeepsTheLastGoodSnapshotWhileTheNewestIsLost`, `TestALostSnapshotDisplacesNoGoodOne`, `TestASquashWhoseCopyIsDamagedIsRefused` and `TestEncryption` in `test` | A request with `only_if_intact` is refused with another reason than before. | [Journal](../../journal/bugs/prune-blamed-its-request-for-a-loss.md) |
|  | Raising the window of tokens moved a shard's time ahead. | Fixed in e41fb653 | `TestScripts` in `internal/catalog`, with the script `window` | A shard's state and `JoinShard` have one more field. | [Journal](../../journal/bugs/raising-the-token-window-moved-the-shards-time-ahead.md) |
|  | Raising the window of tokens with an upgrade moved a shard's time ahead. | Fixed in 495f557a | `TestScripts` in `internal/catalog`, with the last three cases of the script `window` | If an earlier version ran with a `token_window` of over an hour, expiries after the upgrade are late by the excess, until the shard has had callers for one window. | [Journal](../../journal/bugs/raising-the-token-window-with-an-upgrade-moved-time-ahead.md) |
|  | Readers starved retention on a slow store. | Fixed in b823061d | `TestReadersDoNotStarveASlowDeletion` and `TestAPinWaitsOnlyBrieflyForASlowDeletion` in `internal/shard` | After attempts that were too slow, a reader of a snapshot that is being deleted waits for up to 16 s, or 4 s if it pins, and not 1 s. | [Journal](../../journal/bugs/readers-starved-retention-on-a-slow-store.md) |
|  | Readers starved retention in a cluster without TLS. | Fixed in 4c3ba1d0 | `TestReadersDoNotStarveARuleWithoutTLS` in `test` | Without TLS too, a reader of a snapshot that is being deleted in favour of another now waits for that, for as long as with TLS. | [Journal](../../journal/bugs/readers-starved-retention-without-tls.md) |
|  | Reading successors could go on without end. | Fixed in fb4f9df7 | `TestASquashOfANamedSnapshotReadsItsCopyOnce`, `TestARuleReadsNothingForASnapshotThatHasAName`, `TestNoCopyIsReadThatCanReplaceNothing` and `TestASnapshotOfAnotherNamespaceSavesNoReading` in `internal/tenancy/retention`, `TestOneCallLeavesStreamsForOthers` in `internal/store`, `TestOnlyWhoMayDeleteCanHaveANodeReadAChain` in `internal/server/auth` | A rule asks shard 0 about the names of each batch that is due, one call reads at most 64 objects at once, and `only_if_intact` of `GetSnapshot` needs the right to delete. | [Journal](../../journal/bugs/reading-successors-could-go-on-without-end.md) |
| reads-during-recovery | Reads during a recovery were contradicted by it. | Fixed in 5a3a773a | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | Snapshots and names cannot be read, listed or given a first name on a shard that is recovering from a restore, a forced start or an accepted loss, just as they cannot be pinned. | [Journal](../../journal/bugs/reads-during-a-recovery-are-contradicted-by-it.md) |
|  | Resuming was called invalid while the shards settled. | Fixed in f608ed3a | tests that went with [the rounds](../../journal/without-rounds.md), `TestRestoreOfShardsFromDifferentMoments` in `test` | While a shard settles, `gc resume` waits, and exits with 7 instead of 2 if its time runs out. | [Journal](../../journal/bugs/resuming-was-called-invalid-while-shards-settled.md) |
|  | Retention deleted a copy before it got its name. | Fixed in d4755058 | `TestRetentionSparesACopyUntilItsSquashHasEnded` in `test` | If a squash is killed, its copy outlasts its expiry or rule until the original has no name, or the squash's hold is released. A dry run counts it all the same. Retention needs shard 0 to delete such a copy. | [Journal](../../journal/bugs/retention-deleted-a-copy-before-it-got-its-name.md) |
|  | Retention deleted an original in the middle of its squash. | Fixed in 070f1bb3 | tests that went with [the rounds](../../journal/without-rounds.md), `TestARestoreHasANameWhoseOriginalWasPrunedDuringItsSquash` in `test` | Moving a name from a snapshot to its copy takes one more commit on each of two shards, and waits while the original's shard is down. A snapshot's row, `Intent` and `DeleteSnapshot` have a new field. The layers of such an original stay until the next backup, even if its copy is deleted. | [Journal](../../journal/bugs/retention-deleted-an-original-in-the-middle-of-its-squash.md) |
|  | Removing a name succeeded while a squash kept it. | Fixed in 090f51e1 | `TestAnRmThatASquashOvertakesLeavesTheName` in `test` | None. | [Journal](../../journal/bugs/rm-succeeded-while-a-squash-kept-the-name.md) |
| writer-on-another-shard | Shards lost track of a volume that had moved. | Fixed in 9a25e573 | `TestAnOpenWriterKeepsItsCheckpointIfItHasNoneOnItsNewShard`, `TestAnOpenWriterKeepsItsCheckpointIfItsNextIsOutsideTheRule`, `TestAnOpenWriterKeepsItsCheckpointsWhileAShardThatIsNotListedIsDown`, `TestAnOpenWriterKeepsItsCheckpointOnAShardThatMissedItsMove`, `TestAShardWithACopyLearnsHowItsWriterEnded`, `TestACopyDoesNotCloseAWriterThatHasMovedOn`, `TestAnEarlierCheckpointDoesNotPassForTheLastOnAnotherShard`, `TestShardsDoNotKeepAWriterOpenForEachOther`, `TestAResumeCountsOnEveryShardThatItsChainMovesTo`, `TestASandboxThatMovesAHundredTimesEndsWithOneSnapshot` and `TestRetentionWithSeveralHosts` in `internal/tenancy/retention` | A table, a background task and a call between nodes; a checkpoint that changes shards waits up to 0.5 s more for the old one. | [Journal](../../journal/bugs/shards-lost-track-of-a-volume-that-had-moved.md) |
|  | Short upload URLs refused honest tenants. | Fixed in ec672041 | `TestAQuotaAsksNoHasteOfAnUpload` in `test`, `TestAProxysClockStopsNoUploadUnderAQuota` in `test` | A minor bug of quotas, S6, is open again. No release had short URLs. | [Journal](../../journal/bugs/short-upload-urls-refused-honest-tenants.md) |
|  | Some results left a shard before its record named them. | Fixed in b823061d | `TestAListingOfHoldsShowsNoCommitThatTheRecordLacks` in `internal/shard`, `TestAListingOfHoldersShowsNoCommitThatTheRecordLacks` in `internal/shard`, `TestOtherShardsHearOfNoFenceThatTheRecordLacks` in `internal/shard`, tests that went with [the rounds](../../journal/without-rounds.md), tests that went with [the rounds](../../journal/without-rounds.md), tests that went with [the rounds](../../journal/without-rounds.md), `TestNoPauseIsConfirmedThatTheRecordLacks` in `internal/shard`, `TestNoMachineIsPoweredOffWhoseLaterBootWasForgotten` in `internal/shard`, `TestForgottenHoldersEndTheWatchesOnlyOnce` in `internal/shard`, `TestAHeartbeatTellsOfNoFenceThatTheRecordLacks` in `test` | A listing of holds or holders takes one more commit, a backup needs the ownership record where answers do, and the fence agent waits for `gc resume --unclean-stop`; `gc pause` fails, though it takes effect, while its shard gives no answers; and once a forgotten holder is heard, hosts that were silent then are left to an operator. | [Journal](../../journal/bugs/some-results-left-a-shard-before-its-record.md) |
|  | The advice to copy `state` dropped its cached stores. | Fixed in a1bea559 | `TestAcceptingALossNeitherDropsNorIgnoresStoresToAnUncachedFile` in `internal/agent` | None. | [Journal](../../journal/bugs/the-advice-to-copy-state-dropped-its-cached-stores.md) |
|  | The collector's status was of two moments. | Fixed in f608ed3a | `TestTheCollectorsStatusHidesNoPauseAfterACrash` in `test` | None. | [Journal](../../journal/bugs/the-collectors-status-was-of-two-moments.md) |
| plan-omits-move | The plan of a forced start left out the nodes that the shard had moved to. | Fixed in 27cb6f9e | `TestThePlanOfAForcedStartReadsTheMemberListItself` in `internal/engine/raft` | `force-start` waits up to 10 s for the first bucket before it shows its plan. The node that it asks needs the new version. | [Journal](../../journal/bugs/the-plan-of-a-forced-start-left-out-where-the-shard-had-moved.md) |
|  | The simulation ordered a naming by its late BeginChange. | Fixed in d8fab281 | `TestSchedules` in `lab/sim`, with seed 3024 at 83f75bf0 | None. | [Journal](../../journal/bugs/the-simulation-ordered-a-naming-by-its-late-begin.md) |
|  | The test of a killed host assumed that a VM had a hold. | Fixed in 3d34c41d | `KilledHostAgent` in `test` | None. | [Journal](../../journal/bugs/the-test-of-a-killed-host-assumed-a-hold.md) |
|  | The test of a slow network assumed quick peers. | Fixed in d5e5811b | `TestANodeWithASlowNetworkHandsOverItsShards` in `test` | None. | [Journal](../../journal/bugs/the-test-of-a-slow-network-assumed-quick-peers.md) |
| torture-miscounts-damage | The torture test took an empty disk for refilled. | Fixed | Shape 10 of `make torture`, which showed it once. | None. The product is unchanged. | [Journal](../../journal/bugs/torture-took-an-empty-disk-for-refilled.md) |
|  | Two changes to the catalog's rows did not fit what was there. | Fixed in eab924b8 | `TestEachTableHasALetterOfItsOwn` in `internal/catalog/schema`, `TestTwoVolumesOfAnAgentOfThePreviousVersionAreTwoWriters` in `internal/tenancy/retention` | None. | [Journal](../../journal/bugs/two-changes-to-the-catalogs-rows-did-not-fit.md) |
|  | Two files could get one inode. | Fixed in 07119440 | `TestFilesWhoseHashesCollideGetDifferentInodes` in `internal/agent` | The IDs of volumes and images are no longer consecutive. | [Journal](../../journal/bugs/two-files-could-get-one-inode.md) |
|  | Two forced starts had one number, and the earlier undid the later. | Fixed in c4ddffff | `TestTheLaterOfTwoForcedStartsHolds`, `TestNoStartIsForcedWithoutTheBucket`, `TestTwoForcedStartsByAnEarlierVersionDeleteNoHistory` in `internal/engine/raft`, `TestAForcedStartPausesWhateverFollows` in `test` | Each forced start stores one small object in the first bucket, and is refused if it cannot; its number is now 1000 or more. | [Journal](../../journal/bugs/two-forced-starts-had-one-number.md) |
| stale-old-agent, fast-late-publish | Two kinds of stale host displaced their successor. | Fixed in 0a971754 | `TestAStaleAgentOfThePreviousVersionDisplacesNothing`, `TestAgentsOfThePreviousVersionEachKeepTheirLastCheckpoint` and `TestALatePublishFromAFastClockDisplacesNothing` in `internal/tenancy/retention`, `TestAnAgentOfThePreviousVersionDoesNotBeginAgainWithANewHold`, `TestTwoVolumesOfAnAgentOfThePreviousVersionAreTwoWriters`, `TestASlightlyFastClockDisplacesNothing` and `TestRetentionWithAFastHostWhoseBeginningsAreConfirmed` there too, `TestAFastClockThatNoTokenShowsDisplacesNothing` in `volume`, `TestAHostAndANodeWithOneFastClockDoNotBeginLate` in `test` | A push and the opening or creation of a volume make one more call, `Publish` has one more field, a hold's row two and a snapshot's one, every publish reads its hold, and one that gives no beginning also writes it, asks the shard of a foreign parent (for up to 2 s more if shards hang), and displaces fewer of other writers' snapshots. | [Journal](../../journal/bugs/two-kinds-of-stale-host-displaced-their-successor.md) |
| two-tokenless-opens | Two opens with no token shared a volume. | Fixed in 3d3a83a6 | `TestTwoOpensWithNoTokenShareNoVolume`, `TestACallerWithNoTokenThatHungUpGetsItsVolume` and `TestAnOpenWithNoTokenIsStillSafeToRepeat` in `internal/agent` | A caller that sends no token, such as an older SDK, gets `already_exists` if it repeats an open whose reply was lost after the agent had decided to send it. The volume is then open, and the error says so. | [Journal](../../journal/bugs/two-opens-with-no-token-share-a-volume.md) |
|  | Two QEMUs were let onto one volume. | Fixed in abf83514 | `TestAQEMUThatIsStillStartingKeepsOthersOffItsVolume` in `internal/agent` | `volume qemu` calls the agent twice. A process that a wrapper of QEMU leaves behind inherits the lock, and keeps another QEMU off the volume until it exits. | [Journal](../../journal/bugs/two-qemus-were-let-onto-one-volume.md) |
|  | Two squashes left a name on a copy that no reserve followed. | Fixed in 40eb1d60 | None, since [its mechanism is gone](../../journal/no-more-reserves.md) | After two squashes of one named snapshot have raced, its layers stay until the next backup, even if both copies are deleted. | [Journal](../../journal/bugs/two-squashes-left-a-name-on-a-copy-that-no-reserve-followed.md) |
| cut-off-refusal, reused-process-id | Two tests took a busy machine for a bug. | Fixed in ae1cdeed | `TestAVolumeStaysAtRiskWhenItsAgentRestarts` in `internal/agent`, `TestDeepChainWithCurlAlone` in `test` | None. The product is unchanged. | [Journal](../../journal/bugs/two-tests-took-a-busy-machine-for-a-bug.md) |
|  | Undoing a restore destroyed running sandboxes. | Fixed in a983c217 | `TestUndoingARestoreWaitsForTheVolumes` in `internal/agent` | After a recovery, `gc resume` waits while any agent reports a volume at risk, unless it is given `--abandon-volumes`. | [Journal](../../journal/bugs/undoing-a-restore-destroyed-running-sandboxes.md) |
| unnoticed-damage-displaces | A snapshot with unnoticed damage displaced a good one. | Fixed in eab924b8 | `TestADamagedSnapshotDisplacesNoGoodOne` and `TestPruneWaitsForASnapshotThatIsSlowToRead` in `test`, `TestARuleKeepsTheSnapshotsBeforeUnnoticedDamage` and `TestARuleReadsOnlyWhatASuccessorAdds` in `internal/tenancy/retention` | Before each batch of deletions, a node reads every byte that the kept snapshots add to the doomed ones (their whole chains, unless the doomed ones are ancestors on the same shard), a rule's pass waits for that, and `GetSnapshot` and `CheckKept` have new fields. | [Journal](../../journal/bugs/unnoticed-damage-displaces-a-good-snapshot.md) |
| K24 | Whole directories were deleted without care for ext4 without a journal. | Fixed in 2636a482 | `TestARemovedTreeLeavesNothingThatAPowerCutBringsBack` in `internal/base/dirs` | Deleting a replica's old files takes two syncs for each file, which makes a rebuild a little longer. | [Journal](../../journal/bugs/whole-directories-were-deleted-without-care.md) |
|  | Witnesses that had stalled were passed over. | Fixed in ac213677 | `TestWitnesses` in `internal/store`, `TestSlowWitnessesDelayNeitherRoundsNorAnswers` in `internal/ownership` | While so many nodes hang that no majority can look in the bucket, each seal, backup object and confirmation of a record waits 3.25 s, where a seal waited 250 ms and a record not at all. A call that seals more than about 8,000 objects then times out. If too few others can look, a busy peer now delays deletion and the end of a cold start. Pins no longer wait for witnesses. | [Journal](../../journal/bugs/witnesses-that-had-stalled-were-passed-over.md) |
|  | `--as-is` after a failed capture published a memory that was newer than its state. | Fixed | `TestWhatAFailedCaptureLeavesIsNotPublishedAsItIs` in `internal/agent` | Whoever then saves the VM by hand must first remove `state`. | [Journal](../../journal/switching-tracking-on.md#two-wrong-snapshots) |
|  | Memory that a Firecracker had plugged in again, and not yet written, was saved as zeros. | Fixed | `TestMemoryThatIsPluggedInAgainIsSavedAsTheVMSeesIt` in `internal/agent` | Such a VM takes full snapshots until it moves, unless it is tracked. | [Journal](../../journal/switching-tracking-on.md#two-wrong-snapshots) |

## Lost data

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| A1 | The Go client keeps its token in the caller's request, so a reused request succeeds and saves nothing new. | Fixed in 27c9bd43 | `TestAReusedRequestSavesTheNewWrites` in `internal/agent` | None. | [Journal](../../journal/bugs/a-reused-request-saved-nothing.md) |
| A2 | A confirmed checkpoint lacks what was written through a shared mapping, though it has later writes. | Fixed in 989dc0fc | `TestALostPageIsRememberedThroughACrashOfTheDisk`, `TestACheckpointHasTheStoresOfASharedMapping`, `TestACaptureHasTheStoresOfASharedMapping`, `TestABusyMappingTearsNoCheckpoint`, `TestAMappedPageThatCouldNotBeWrittenFailsLaterCheckpoints`, `TestAServerThatWaitsToSyncAFileCanBeKilled` in `internal/agent` | A checkpoint, and so a VM's pause, takes two `fsync` calls for each file that was opened with `O_RDWR`, waits for the buffered writes to them that are under way, and is refused while a process stores without a break. | [Journal](../../journal/bugs/checkpoints-lacked-the-stores-of-shared-mappings.md) |
| R6 | prune never looks again at what it keeps, so it deletes the last snapshot if the newest has gone meanwhile. | Fixed in 06985994 | `TestPruneSparesASnapshotWhoseSuccessorGoes`, `TestADeletionInFavourOfOthersNeedsThemAll`, `TestALostSnapshotDisplacesNoGoodOne`, `TestPruneStopsAtASnapshotThatCannotBeRead`, `TestPruneKeepsNoMoreThanItCanCheck` and `TestASlowMessageDeletesNoSnapshotThatWasSeenToBeTheLast` in `test` | Two requests to the store for each object of a kept chain whenever something is due, one more call between shards for each deletion, a wait of 1 s, or at worst 16 s, for a reader of a snapshot that is being deleted, a limit of 1,000 on `prune --keep-last`, and new fields and a new call, so that rules, `prune --keep-last` and squashes wait or refuse while a shard that they need has a leader of the previous version. | [Journal](../../journal/bugs/a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) |
| A24 | A mapped page whose writeback meets a full disk is dropped in silence, and the checkpoint is confirmed. | Fixed in 989dc0fc | As A2 | As A2 | [Journal](../../journal/bugs/checkpoints-lacked-the-stores-of-shared-mappings.md) |
| C1 | Slightly old disks or a lagging standby become the owner and delete layers under confirmed holds and snapshots. | Fixed in fabc974f | `TestSlightlyOldDisksDeleteNothing` in `test`, `TestThreeSlightlyOldDisksDeleteNothing` in `test`, `TestShardsAgreeAgainAfterLostCommits` in `test`, `TestOnlyAnUncleanStopPausesDeletion` in `test`, `TestASecondHistoryGivesNoWrongAnswer` in `lab/sim`, `TestASecondHistoryOfAReplicatedShardLosesOnlyEarlyGrants` in `lab/sim`, tests that went with [the rounds](../../journal/without-rounds.md) | With one visible copy or PostgreSQL, every call waits for a PUT to each bucket and fails while one is down; a replicated shard deletes nothing after an unclean stop until an operator resumes it; the first answer after a crash takes over 3 s; idle shards write their record every second, not every ten; the state row and the record have new fields; each step of a recovery's rounds takes one more commit, of a new row. | [Journal](../../journal/bugs/old-disks-deleted-what-was-confirmed.md) |
| C2 | gc accept-loss drops snapshots whose missing object the operator has already put back. | Fixed in 806f5be0 | `TestAcceptLossSparesALayerThatWasPutBack` and `TestAcceptLossOutlastsAStoreThatLags` in `test` | `fsck` and `gc accept-loss` read in full every missing layer whose object is there, and a link is given up only once its parent's shard runs this version. | [Journal](../../journal/bugs/accept-loss-dropped-what-had-been-put-back.md) |
| C3 | A shard that notices lost commits is never resynced, so a named snapshot is deleted and a fence is forgotten. | Fixed in fabc974f | As C1 | As C1 | [Journal](../../journal/bugs/old-disks-deleted-what-was-confirmed.md) |
| K4 | prune --keep-last deletes the last good snapshot in favour of one whose object is lost or unreadable. | Fixed in 06985994 | As R6 | As R6 | [Journal](../../journal/bugs/a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) |
| R1 | A publish that arrives late outranks another host's confirmed checkpoints, and keep-last deletes them. | Fixed in 627767f8 | `TestALatePublishDisplacesNoConfirmedCheckpoint` and `TestAForkWithAnUnrelatedLabelKeepsItsOriginal` in `internal/agent`, `TestAStalledUploadDisplacesNoLaterCheckpoint`, `TestOneSlowNodeMakesPruneDeleteNothingNew` and `TestUpgrade` in `test`, `TestRetentionWithWritersThatOverlapAndPublishLate` and `TestWhatCountsAsNewer` in `internal/tenancy/retention`, `TestASandboxsLatestCheckpointDisplacesAllBeforeIt` and `TestAStaleVolumeNeverBeginsAgain` in `volume`, `TestARuleOnANodeOfThePreviousVersionIsRefused` in `internal/tenancy/retention` | `Publish` has four more fields and a snapshot's row three (about 10 to 20 bytes), writers that overlap each keep their own last N, and snapshots of format 8 displace nothing until they are a week old. | [Journal](../../journal/bugs/a-late-publish-outranked-confirmed-checkpoints.md) |
| R2 | One slow clock on a node backdates new snapshots, so that prune deletes the newest. | Fixed in 627767f8 | As R1 | As R1 | [Journal](../../journal/bugs/a-late-publish-outranked-confirmed-checkpoints.md) |
| R3 | A rule or an expiry that arrives late undoes a later, confirmed one, and snapshots are deleted. | Fixed in 8251eacd | `TestALateSettingUndoesNoLaterOne`, `TestALateNameUndoesNoLaterOne` and `TestASettingThatLosesARaceIsSentAgain` in `test`, `TestNoLateSettingIsExecuted`, `TestNoClockLetsABegunChangeUndoALaterOne`, `TestAnOldTokenThatIsBegunLateUndoesNothing` and `TestASlowNodeExecutesNoLateSetting` in `internal/tenancy/retention`, `TestSDKsCorrectSettingsFromAFastClock` in `test/sdk` | An SDK's change of a setting takes one more call and commit (the new `BeginChange`), and writes six more rows, which last for a token window. A caller that loses a race gets `token_expired`, which the SDKs hide for up to 5 s. | [Journal](../../journal/bugs/a-late-setting-undid-a-later-one.md) |
| R14 | A rule or prune deletes the last good snapshot in favour of one whose object the store has lost. | Fixed in 06985994 | As R6 | As R6 | [Journal](../../journal/bugs/a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) |
| R15 | A rule's late deletion takes the only snapshot that is left after a user has deleted the newest. | Fixed in 06985994 | As R6 | As R6 | [Journal](../../journal/bugs/a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) |
| R16 | A push whose upload stalls outranks checkpoints that were confirmed meanwhile, and keep-last deletes them. | Fixed in 627767f8 | As R1 | As R1 | [Journal](../../journal/bugs/a-late-publish-outranked-confirmed-checkpoints.md) |
| R17 | A name set that arrives late undoes a later, confirmed one, and the snapshot that lost its name is deleted. | Fixed in 8251eacd | As R3 | As R3 | [Journal](../../journal/bugs/a-late-setting-undid-a-later-one.md) |
| R18 | Run on a node's machine whose clock is ahead, prune --older-than deletes snapshots that are seconds old. | Fixed in 8251eacd | `TestPruneGoesByTheTimeOfTheWholeCluster`, `TestPruneOutvotesAFastSystemClock` (with the tag `hardship`) and `TestPruneWithTheLongestAgeDeletesNothing` in `test` | `prune` needs upgraded nodes and the clocks of two of them, and `--older-than` is late after an outage, as a rule is. | [Journal](../../journal/bugs/prune-trusted-one-clock.md) |
| V16 | A disk error in a scratch file gives a confirmed snapshot of garbage, and squash deletes the good one. | Fixed in c942c015 | `TestADamagedScratchFileIsNeverReadAsPartOfALayer` in `layer`, `TestADamagedScratchFileMakesNoSnapshot` in `volume` | A CRC-32 at each write and read of a scratch file, and a read of part of a segment reads all of it. | [Journal](../../journal/bugs/a-damaged-scratch-file-was-hashed-and-confirmed.md) |
| C4 | A node given an unfinished copy of the bucket confirms snapshots whose bytes are only in that copy. | Fixed in ee307cf8 | `TestANodeThatIsLeftWithTheOldBucketStoresNothingThere` and `TestACopyOfTheBucketWithoutRecordsGetsNoLayers` in `test`, `TestNodesCompareTheirBuckets` in `internal/store`, `TestANodeThatHasMovedAloneStoresNothing` in `test` | There is a new call between nodes, and a node that starts makes five small requests for each peer and bucket before it writes anything; it repeats them with one peer every 15 s, and a move to another store needs every node. | [Journal](../../journal/bugs/nodes-used-different-buckets.md) |
| K1 | A node left with the old bucket after a move confirms snapshots that only the old bucket has. | Fixed in ee307cf8 | As C4 | As C4 | [Journal](../../journal/bugs/nodes-used-different-buckets.md) |
| K3 | A rehearsed restore is accepted while the cluster serves after a crash, and ends that cluster. | Fixed in ee307cf8 | `TestARestoreRefusesAClusterThatServesAfterACrash` and `TestARestoreRefusesANodeThatHasNoMajority` in `test` | Each node makes one more GET every 2 s, and a restore takes 7 s longer. | [Journal](../../journal/bugs/a-rehearsed-restore-ended-a-serving-cluster.md) |
| R4 | A fork's checkpoint with an unrelated label inherits its original's, and the rule deletes the original's. | Fixed in 627767f8 | As R1 | As R1 | [Journal](../../journal/bugs/a-late-publish-outranked-confirmed-checkpoints.md) |
| R7 | The TypeScript SDK drops a label whose value is undefined, so a narrow rule deletes the whole namespace. | Fixed in 8251eacd | `TestAMissingValueWidensNoRule` in `test/sdk` | Python and TypeScript callers must name the namespace of a rule, and must leave out a field of a rule that they do not mean to set. | [Journal](../../journal/bugs/an-unset-variable-widened-a-rule.md) |
| C5 | A late DELETE of the old cluster takes the root of a snapshot that the restored cluster has confirmed. | Fixed in 6eaf148f | `TestARestoredCatalogGrantsNothingOnALayerThatIsBeingDeleted` in `test`, `TestACopyIsNotGrantedWhileADeleteOfItsLayerHasNoAnswer` in `test`, `TestAFalse404DoesNotHideThatALayerIsBeingDeleted` in `test`, `TestARestoreWaitsForTheDeletesOfThePreviousVersion` in `test`, `TestACopyOutlastsADeleteThatTheNetworkRepeats` in `test`, `TestADeletedLayerIsListedWhileItsDeleteCanBeRepeated` in `internal/collector` | A shard that deletes makes one more GET and PUT a second, of up to 25,000 more entries and for 20 minutes more, and deletes at most 8,192 layers for each write of its record; a restore gives up the layers whose deletion had begun, even if their objects are still there; a restore of the previous version's cluster waits 20 minutes. | [Journal](../../journal/bugs/a-late-delete-of-the-old-history-took-a-new-snapshot.md) |
| C12 | When all three replicas' disks go back a few seconds, a layer under a confirmed hold is deleted. | Fixed in fabc974f | As C1 | As C1 | [Journal](../../journal/bugs/old-disks-deleted-what-was-confirmed.md) |
| E1 | Two seconds of failed syncs on two nodes lose a commit, and both intact copies are then deleted. | Fixed in a2c1d385 | `TestFailedSyncsDestroyNoGoodCopy`, `TestFailingSyncsUnderLoadLoseNothing`, `TestTwoMissingVolumesLoseNoCommit`, `TestDisksThatReturnAfterAForcedStartAreKeptAndRebuilt`, `TestTheSurvivorsRealDiskReturnsAfterAForcedStart` in `internal/engine/raft`, `TestTheLossOfAMajorityOfDisksDeletesNothing` in `test`, `TestVolumesThatAreAttachedLateLoseNothing` in `lab/torture` | Two lost disks of three, or a lone replica's damaged write-ahead log, stop the shard until `force-start`; a forced shard has one copy until it has rebuilt the others; and a cold start waits for a replica whose disk gives errors. | [Journal](../../journal/bugs/a-shard-gave-up-commits-by-itself.md) |
| E2 | Damage to the last synced batch after a power cut passes for a torn write, and a commit goes unnoticed. | Fixed in db1c97f5 | `TestNoWriteIsSavedBeforeTheNoteOfItsBatchIsSynced`, `TestADamagedNoteLetsNoBatchPassForATornEnd` in `internal/engine/raft/wal`, `TestPowerCutAndDamageToTheLastBatch` in `internal/engine/raft`, `TestADeletedNoteLetsNoBatchPassForATornEnd` in `internal/engine/raft/wal` | Each batch of the write-ahead log takes two syncs, one after the other; in a trial of this fix the median commit of three replicas went from 0.9–1.2 ms to 1.2–1.7 ms. | [Journal](../../journal/bugs/damage-to-the-last-batch-passed-for-a-torn-write.md) |
| E4 | After a failed sync and a restart, the local store vouches for an object that a power cut then takes. | Fixed in f2dcd3c8 | `TestAnObjectOutlastsAFailedSyncAndAPowerCut`, `TestAnInterruptedReplayIsRepeatedUnderTheFirstMount`, `TestDamageInTheLogCostsNoOtherObject`, `TestDamageToTheLastConfirmedFrameIsNoticed` and `TestDamageInTheLogCostsNothingAfterAKill` in `internal/store/localstore` | Each commit of small objects takes two syncs and one more block, a start that replays the log also syncs its objects, every start reads each segment to its end, and a damaged log keeps the store from starting until an operator accepts the loss. The log's format is unchanged. | [Journal](../../journal/bugs/the-local-stores-replay-lost-objects.md) |
| E5 | One flipped bit in the local store's log silently drops every later object after a power cut. | Fixed in f2dcd3c8 | As E4 | As E4 | [Journal](../../journal/bugs/the-local-stores-replay-lost-objects.md) |
| E8 | An interrupted replay under another mount makes the local store lose confirmed objects. | Fixed in f2dcd3c8 | As E4 | As E4 | [Journal](../../journal/bugs/the-local-stores-replay-lost-objects.md) |
| E9 | A node that returns to its former machine resumes from its old disk, and a commit is lost in silence. | Fixed in f1b18581 | `TestAnOldDiskWaitsBesideADeadNode`, `TestTwoOldDisksThatAgreeWaitForTheThird`, `TestARestartBesideADeadNodeWaitsUntilAnEmptyNodeTakesItsPlace` in `internal/engine/raft`, `TestARestartBesideADeadNodeWaitsAndSaysWhatToDo` in `test` | With one of three nodes dead, a restart of a second stops their shards until the dead one returns or an empty node takes its URL, and every restart changes its shards' leaders once more. | [Journal](../../journal/bugs/restart-marks-let-an-old-disk-skip-the-gate.md) |
| E12 | A disk that is put back after a new era or a forced start confirms entries it lacks, and commits are lost. | Fixed in a2c1d385 | As E1 | As E1 | [Journal](../../journal/bugs/a-shard-gave-up-commits-by-itself.md) |
| E17 | Two nodes that boot without their volumes elect a lagging third, and commits are lost with nobody asked. | Fixed in a2c1d385 | As E1 | As E1 | [Journal](../../journal/bugs/a-shard-gave-up-commits-by-itself.md) |
| E18 | Restart marks that a plain cp brings back let an old disk resume, and a commit is lost in silence. | Fixed in f1b18581 | As E9 | As E9 | [Journal](../../journal/bugs/restart-marks-let-an-old-disk-skip-the-gate.md) |
| K25 | An attach whose hold a forced start has lost does not pin again, so its disk is deleted under the VM. | Fixed in 254a51d2 | `TestAttachReplacesALostHoldBeforeDeletionResumes`, `TestHoldsOutliveARestoreWhereHostsNeedGrants`, `TestALostHoldsProofAllowsOnlyItsReplacement`, `TestAttachReplacesALostHoldThatItWasGiven` and `TestAttachKeepsItsHoldIfItStopsWhileTheShardIsDown` in `test`, `TestAHoldThatIsLostReplacesItself` and `TestAHoldThatIsOnlyUnconfirmedStays` in `client`, `TestAVolumeCanBeReadIfTheCatalogIsLostJustAfterACheckpoint` in `volume`, `TestVolumesOutliveARestoreThatLosesTheirHolder`, `TestAVolumeThatWaitsForAGrantKeepsItsLayers` and `TestAGoodGrantMakesASharedMemoryFileReadableAgain` in `internal/agent` | The Go SDK renews a hold every four minutes instead of every twenty, a hold's ID changes when it is replaced, `Pin` has the new fields `lost_hold` and `lost_proof`, journals also have each hold's ID and proof, and a checkpoint waits for one more call. | [Journal](../../journal/bugs/a-lost-hold-was-not-taken-again.md) |
| K26 | After a restore and a restart of the agent, a volume cannot be saved although its layers exist. | Fixed in 254a51d2 | As K25 | As K25 | [Journal](../../journal/bugs/a-lost-hold-was-not-taken-again.md) |
| R5 | A squash deletes the original in favour of a copy that a user has just deleted, and exits with 0. | Fixed in 06985994 | As R6 | As R6 | [Journal](../../journal/bugs/a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) |
| X1 | A backup taken with a clock that is ahead is listed as the newest, and restoring it loses later snapshots. | Fixed in 8251eacd | `TestABackupFromAClockThatIsAheadIsNotTheNewest` and `TestALeadersSlowSystemClockStopsNoBackup` (with the tag `hardship`) in `test`, `TestABackupDoesNotBeginBeforeItsTime` in `internal/backup`, `TestABackupThatWasDatedInTheFutureIsNeverTheNewest` in `internal/backup` | `backup take` waits for as long as its clock is ahead of the node's or the store's, and is refused if that is more than a minute. | [Journal](../../journal/bugs/a-backup-from-a-fast-clock-passed-for-the-newest.md) |

## Wrong answers

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| A10 | A booted Firecracker's checkpoint has an earlier VM's memory in the pages that it has not written. | Fixed in b1543eb2 | `TestABootedFirecrackerGetsNoMemoryOfAnEarlierVM`, `TestFirecracker` in `internal/agent` | Each checkpoint of a VM that has booted is a full snapshot, and so is the one after an interrupted capture or an upgrade; that pauses the VM for longer. | [Journal](../../journal/bugs/a-booted-firecracker-got-an-earlier-vms-memory.md) |
| A18 | After SIGTERM the agent waits for a QEMU in another mount namespace, and refuses ever to save it. | Fixed in 989dc0fc | `TestAStoppingAgentStillSavesAJailedVM` in `internal/agent` | None. | [Journal](../../journal/bugs/a-stopping-agent-could-not-save-a-jailed-vm.md) |
| R13 | Go's DeleteSnapshot returns nil for a squashed snapshot, whose data lives on under another ID. | Fixed in 06985994 | `TestDeleteSnapshotSaysThatTheDataLivesOn` and `TestASquashEndsIfANameIsHiddenFromItsCaller` in `test` | `Client.DeleteSnapshot` returns an error where it used to return nil. | [Journal](../../journal/bugs/the-go-sdk-mishandled-a-squashs-answers.md) |
| S7 | A key whose scope is a pattern is refused when it seals its own layer. | Fixed in 7e771576 | `TestAKeyWithAPatternCanSealItsOwnLayer` in `test` | None. | [Journal](../../journal/bugs/a-key-with-a-pattern-could-not-seal.md) |
| V19 | In a file of more than 8 TiB, a discard succeeds and zeroes other data than it was asked to. | Fixed in e7b3c29f | `TestFilesThatAVolumeCannotKeepAreRefused` in `volume`, `TestAHoleIsPunchedWhereItWasAskedForOrRefused` in `volume/overlay` | A push refuses a name that is not UTF-8. A snapshot with such a name, or with a file of more than 8 TiB, can be restored but not opened as a volume. | [Journal](../../journal/bugs/a-volume-opened-files-that-it-could-not-keep.md) |
| A8 | A repeated checkpoint succeeds and names a snapshot that has been deleted. | Fixed in 3d34c41d | `TestARepeatedTokenDoesNotConfirmADeletedSnapshot`, `TestALateRepeatMakesNoSecondSnapshot` and `TestRepeatsAreAnsweredAfterAMergeWhereHostsNeedGrants` in `internal/agent`, `TestATokenWhoseSnapshotWasDeletedUnseenMakesNoOther` and `TestATokenIsRememberedThroughACrashOfTheDisk` in `volume` | A repeat now needs the catalog, and each checkpoint syncs a small file, which stays on the host for a day. | [Journal](../../journal/bugs/a-repeated-checkpoint-was-answered-from-memory.md) |
| A14 | After a discard, QEMU may resume the old memory again on a disk that has changed. | Fixed in b1543eb2 | `TestQEMUIsNotResumedAgainAfterAnyChange`, `TestAFirecrackerIsNotLoadedOnAVolumeThatHasChanged`, `TestAHiddenProcessCannotLoadTheStateOfAVolumeThatHasChanged` in `internal/agent`, `TestUnsavedBytesIncludeHolesTruncationsAndRemovals` in `volume` | A Firecracker cannot be loaded after any change to its volume, even a new log, and a process that is hidden from the agent cannot then read `state`. | [Journal](../../journal/bugs/qemu-resumed-old-memory-on-a-discarded-disk.md) |
| A15 | A damaged volume says that its files are empty, so reads succeed with no data instead of failing. | Fixed in f7a574d6 | `TestALostWriteIsNeverServedOrSaved` in `volume`, `TestADamagedVolumeKeepsItsFilesSizesAndHolds` in `volume`, `TestADamagedVolumeGivesErrorsAndIsNotSaved` in `internal/agent` | One more system call for each read of local data that has no checksums, and `File.Local`, which had no caller and bypassed the check, is gone. | [Journal](../../journal/bugs/a-lost-write-was-served-and-forgotten.md) |
| A23 | A retry that comes after 16 other checkpoints makes a second snapshot, with newer files and the old labels. | Fixed in 3d34c41d | As A8 | As A8 | [Journal](../../journal/bugs/a-repeated-checkpoint-was-answered-from-memory.md) |
| A25 | If QEMU's flush meets a briefly full disk, the checkpoint is confirmed without a finished qcow2 write. | Fixed in 989dc0fc | `TestACaptureFailsIfQEMUCannotFlushItsDisk` in `internal/agent` | A VM's checkpoint fails if any request to its volume fails during the capture. | [Journal](../../journal/bugs/a-capture-ignored-a-failed-flush.md) |
| C6 | A publish is confirmed on a chain with a layer that the shard already knows to be lost. | Fixed in 06985994 | `TestNoPublishIsConfirmedOnALayerKnownToBeLost`, `TestNoPublishIsConfirmedOnALayerThatAnotherShardHasLost` and `TestFsckTellsOtherShardsOfALossBeforeItAnswers` in `test`, `TestAShardRemembersAnotherShardsLoss` in `internal/tenancy/retention` | Publishes on a chain wait while it has an alarm, even a false one, after `gc resume` so do its pins, and a shard with missing layers and every other make two new calls each second, while each keeps a row for each such layer in a new table. | [Journal](../../journal/bugs/a-publish-was-confirmed-on-a-layer-known-to-be-lost.md) |
| C11 | Old disks and copies answer at once, and forget confirmed holds, names, fences and tokens. | Fixed in fabc974f | As C1 | As C1 | [Journal](../../journal/bugs/old-disks-deleted-what-was-confirmed.md) |
| E13 | A node that is cut off reports a removal as complete while the removed node is still a voter. | Fixed in 37504c6a | `TestANodeThatIsCutOffConfirmsNoRemoval`, `TestANodeWithANewDiskIsNotBackBeforeItHasHeardOfItsReplica` in `internal/engine/raft` | A removal or a drain is not confirmed while some shard has no running majority, and no node is ready before it knows of a leader. | [Journal](../../journal/bugs/a-node-answered-from-stale-member-lists.md) |
| F1 | A repeated checkpoint token makes a second snapshot if the first was deleted before the volume heard of it. | Fixed in 3d34c41d | As A8 | As A8 | [Journal](../../journal/bugs/a-repeated-checkpoint-was-answered-from-memory.md) |
| F5 | One false 404 makes a node refuse a squash for good, claiming that the bucket lacks its copy. | Fixed in c1ea597c | `TestADenialIsBelievedOnlyOnceItIsConfirmed` in `internal/store`, `TestAFalse404FailsNoPush`, `TestAPublishOutlastsAStoreThatLags`, `TestOneFalse404FailsNoSquash`, `TestASquashOutlastsAStoreThatLags`, `TestOneFalse404RaisesNoAlarm`, `TestANewRootKeyAndAFailoverFailNoSquash` and `TestPruneWaitsThroughAnOutageOfTheStore` in `test` | A true 404 takes a listing, a second request and 0.1 s more, or 5 s if the bucket still lists the object. | [Journal](../../journal/bugs/a-passing-doubt-became-a-final-refusal.md) |
| K5 | One false 404 from the store refuses a publish for good, which did not happen at 8dea747. | Fixed in c1ea597c | As F5 | As F5 | [Journal](../../journal/bugs/a-passing-doubt-became-a-final-refusal.md) |
| K8 | A node that knows its clock is ahead gives valid API keys a final refusal as expired. | Fixed in 7e771576 | `TestADeadlineBetweenTheTwoClocksIsNotJudged` in `internal/server/auth`; `TestAWrongSystemClockRefusesNoValidKey` and `TestAWrongSystemClockNeitherEndsNorRevivesAGrant` in `test`, which `make hardship` runs, `TestASlowNodeWithoutTheStoreAcceptsNoExpiredKey` in `internal/server/auth` | While a deadline lies between a node's clock and the store's, that node answers `unavailable` for it. | [Journal](../../journal/bugs/one-clock-judged-deadlines.md) |
| R9 | A new open_volume is taken for a repeat, and returns an old snapshot with a dead job's writes. | Fixed in 3d34c41d | `TestANewOpenIsNotTakenForARepeat`, `TestAnOpenWithNoTokenIsStillSafeToRepeat` in `internal/agent`, `TestAVolumeObjectStandsForOneVolume` in `test/sdk` | Running `volume open` or `volume create` twice now fails with `already_exists`, unless both runs have the same `--token`. A repeat with no token is refused once the volume has been used, and needs the catalog if it names its snapshot by a name. | [Journal](../../journal/bugs/a-new-open-was-taken-for-a-repeat.md) |
| S17 | A leader whose clock is ten minutes wrong refuses valid grants for good, or publishes under lapsed ones. | Fixed in 7e771576 | As K8 | As K8 | [Journal](../../journal/bugs/one-clock-judged-deadlines.md) |
| V2 | A failed writeback is forgotten at a restart or a fold, and a checkpoint with old bytes is confirmed. | Fixed in f7a574d6 | As A15 | As A15 | [Journal](../../journal/bugs/a-lost-write-was-served-and-forgotten.md) |
| V8 | Restarting attach answers the reads that wait for the store with EIO, which the guest sees. | Fixed in e7b3c29f | `TestAReadThatAShutdownEndsIsNotAnswered` in `internal/agent/nbd`, `TestAReadThatHearsOfAShutdownFirstIsNotAnswered` in `internal/agent/nbd` | None. | [Journal](../../journal/bugs/restarting-attach-failed-waiting-reads.md) |
| V13 | After the state file system crashes and is mounted again, a checkpoint without synced writes is confirmed. | Fixed in be4eac45 | `TestNoDamageGivesWrongBytes` in `volume/overlay`, `TestAKillIsNeverTakenForDamage` in `volume/overlay`, `TestAFileSystemThatCrashedIsNotTrusted` in `volume`, `TestADiskThatWentBackIsNotTrusted` in `volume`, `TestUnsavedWritesOutliveAnUpgrade` in `internal/agent`, `TestANoteThatIsDeletedIsNoDamage` in `volume`, `TestWritesThatHaveNoChecksumsAreReportedAfterARestart` in `volume`, `TestOnlyAbandonedNotesAreRemoved` in `volume/witness`, `TestALostWriteIsNeverServedOrSaved` in `volume` | A CRC and one to five calls on a tmpfs for each read or write of an overlay, and 2 MiB of that tmpfs for each GiB of unsaved writes; on overlayfs, a flush for each read or sync of writes that have no checksums. | [Journal](../../journal/bugs/an-overlay-had-no-checksums.md) |
| V14 | A damaged volume says that its files are empty, so reads give an end of file and no error. | Fixed in f7a574d6 | As A15 | As A15 | [Journal](../../journal/bugs/a-lost-write-was-served-and-forgotten.md) |
| V17 | After a failed writeback, reads of a volume give zeros until somebody calls fsync or takes a checkpoint. | Fixed in f7a574d6 | As A15 | As A15 | [Journal](../../journal/bugs/a-lost-write-was-served-and-forgotten.md) |
| A3 | A QEMU that its owner resumes during a capture is confirmed with memory and registers of different moments. | Fixed in b1543eb2 | `TestAVMThatIsResumedDuringItsCaptureIsNotTorn`, `TestAFirecrackerThatIsResumedDuringItsCaptureIsRefused` in `internal/agent` | QEMU's pause takes two more commands, and a Firecracker's checkpoint fails if any process overwrites a file of the volume just before the freeze. | [Journal](../../journal/bugs/a-vm-was-resumed-during-its-capture.md) |
| A7 | A VM whose state file has another name is confirmed with its old memory beside a newer disk. | Fixed in b1543eb2 | `TestAStateOfAnotherNameIsNotPairedWithANewerDisk`, `TestTheMemoryOfAFirecrackerIsNotPairedWithANewerDisk`, `TestACheckpointWithoutTheVMKeepsNoStateOfAnotherName` in `internal/agent` | A volume with a snapshot's memory file and two or more other files, or with memory that a Firecracker has used, needs a VMM, `--no-vm` or `--as-is` for every checkpoint, and `--no-vm` is refused if it cannot tell which file is the state. | [Journal](../../journal/bugs/a-state-of-another-name-was-paired-with-a-newer-disk.md) |
| A21 | A descriptor of a removed file writes into the new file of the same name. | Fixed in 989dc0fc | `TestALookupDuringARemovalRevivesNoDescriptor`, `TestAnOldDescriptorDoesNotReachANewFile` in `internal/agent` | Each file that is made through the mount takes a symbolic link in the state directory, and removing a file waits for the writes to it that are under way. | [Journal](../../journal/bugs/an-old-descriptor-wrote-into-a-new-file.md) |
| A22 | A QEMU whose disk writes go outside the volume is confirmed with new memory and an old disk. | Fixed in b1543eb2 | `TestADiskWhoseWritesGoElsewhereIsRefused`, `TestAFirecrackerWithADriveOutsideItsVolumeIsRefused`, `TestAFirecrackerWhoseDrivesCannotBeCheckedIsRefused`, `TestALinkOutOfTheVolumeDoesNotPassForAnotherOpenFile` in `internal/agent`, `TestADiskOutsideDoesNotPassForItsNamesake` in `internal/agent/vmm` | A VM with a writable disk outside its volume, even a scratch disk, can be checkpointed only without its memory, and so can a Firecracker that is hidden from the agent. | [Journal](../../journal/bugs/a-disk-outside-the-volume-was-left-out.md) |
| K2 | After catalog and bucket are rolled back together, kept IDs read and delete other tenants' snapshots. | Fixed in e62cd836 | `TestARollbackOfCatalogAndBucketIssuesNoIDAgain` in `test`, `TestHolderNumbersThatWereLeftOutTakeFewCalls` in `internal/shard`, `TestHolderNumbersThatWereLeftOutTakeNoMemory` in `internal/server/auth`, `TestAHolderThatARollbackHasLostIsRecalledBeforeItHolds` in `test`, `TestTwoHostsNeverShareAHolderAfterARollback` in `internal/shard`, `TestAHolderWhoseNumberHasGoneToAnotherHostIsNotFound` in `internal/server/auth` | Each cold start uses up about 8 blocks of serials and 10,000 holder numbers, and a node that starts reads two bytes for each of those numbers; the rows of holds and holders have up to six more bytes, and a holder's signature has 40 secret bits instead of 72. | [Journal](../../journal/bugs/ids-were-issued-again-after-a-rollback-of-everything.md) |
| K38 | A push of a file that changes through mmap succeeds, with a state that the file never had. | Fixed in e7b3c29f | `TestFiles/AMappedFileChanges` in `test` | A push reads its files a second time before it publishes. | [Journal](../../journal/bugs/a-push-mixed-two-moments-of-a-mapped-file.md) |
| R8 | A closed Volume of the SDKs checkpoints a later volume of the same name, under its own namespace and labels. | Fixed in 3d34c41d | `TestACallForAClosedVolumeReachesNoOther` in `internal/agent`, `TestAVolumeObjectStandsForOneVolume` in `test/sdk` | The agent's API has three new fields, and the Go client lists the volumes before a close that has no ID. | [Journal](../../journal/bugs/a-call-reached-a-later-volume-of-the-same-name.md) |
| S3 | A file whose name is not UTF-8 is saved as zeros after the agent restarts. | Fixed in e7b3c29f | As V19 | As V19 | [Journal](../../journal/bugs/a-volume-opened-files-that-it-could-not-keep.md) |
| V3 | A file whose name is not UTF-8 becomes zeros in a confirmed checkpoint, and no volume can be listed. | Fixed in e7b3c29f | As V19 | As V19 | [Journal](../../journal/bugs/a-volume-opened-files-that-it-could-not-keep.md) |
| V7 | An overlay whose map is cut short, or overwritten by an older copy, is served and saved with wrong bytes. | Fixed in be4eac45 | As V13 | As V13 | [Journal](../../journal/bugs/an-overlay-had-no-checksums.md) |
| K10 | A recovery brings a deleted snapshot back with other bytes; it can be pinned, and fsck passes. | Fixed in 806f5be0 | `TestARecoveryListsNoSnapshotWithOtherBytes` in `test` | On a store that keeps no checksums, a recovery reads the objects that were written since two minutes before the state that it starts from, and a missing layer that reappears is read in full. | [Journal](../../journal/bugs/a-recovery-took-other-bytes-for-a-layers.md) |
| V18 | A fold that is repeated after a failed removal, and killed, turns writes into zeros that are then saved. | Fixed in f7a574d6 | `TestAFoldThatIsRepeatedLosesNoWrite` in `volume/overlay`, `TestFoldsDoNotFillTheDisk` in `volume/overlay` | None. | [Journal](../../journal/bugs/a-fold-lost-writes-or-filled-the-disk.md) |

## Holes

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| A5 | One guest's disk requests that wait for the store, or for a corrupt layer, stop every volume on the host. | Fixed in 0ee651c0 | `TestWaitingRequestsDelayNoOtherVolume` and `TestWaitingWritesOnAFullDiskDelayNoOtherVolume` in `internal/agent`, `TestNoOwnerTakesAllSlots` in `internal/agent/fusedev` | One volume runs at most 48 large transfers at once where it could run 64, one that waits for 100 ms starts again, and a write that waits passes through a file, or fails with `ENOSPC` if the disk has no room for that. | [Journal](../../journal/bugs/one-guests-waiting-requests-stopped-the-mount.md) |
| A4 | Whoever has one volume's directory can write into the memory of running forks in other volumes. | Fixed in 21c5acf6 | `TestMappedMemoryNeverChanges`, `TestQEMUCannotOpenMemoryForWriting`, `TestQEMUSharesItsMemoryAndCannotChangeIt` in `internal/agent`, `TestANewQEMUIsToldToOpenItsMemoryReadOnly` in `internal/agent/vmm` | A QEMU before 8.2 must be started with `volume qemu`, needs Linux 5.9, and has a second, idle process beside it, with 57 MiB resident, which includes the shared pages of the program. | [Journal](../../journal/bugs/one-vmm-could-write-into-every-fork.md) |
| A19 | Whoever has one volume's directory can make the agent use memory without limit, also after a restart. | Fixed in bb1275cf | `TestScatteredHolesKeepTheAgentWithinItsMemory` and `TestManyVolumesTogetherKeepToABudget` in `internal/agent`, `TestOverlaysShareAPool`, `TestScatteredChangesMeetABudget`, `TestOneOverlayLeavesDescriptorsForOthers` and `TestManyFilesDoNotFillTheTmpfs` in `volume/overlay` | A volume gets `ENOSPC` until its next checkpoint once it has touched about 2 TiB (by default) or changed 4,096 files (fewer under a low limit on descriptors), and sooner if other volumes have taken much. | [Journal](../../journal/bugs/nothing-bounded-what-one-volume-cost.md) |
| F3 | A node that cannot reach the store serves revoked keys, so a thief deletes snapshots through it. | Fixed in 7e771576 | `TestANodeWithoutTheStoreRefusesRevokedKeys` in `test`, `TestANodeWithoutTheStoreServesOnlyWithAMajority`, `TestARevocationIsConfirmedOnlyOnceNoMajorityLacksIt` and `TestARevocationReachesTheStoreOnceThatIsBack` in `internal/server/auth` | With TLS, a node that reaches neither the store nor a majority of the nodes answers `unavailable` to all but renewals of URLs, status and revocations. While most nodes are out of reach, a revocation is stored but not confirmed. | [Journal](../../journal/bugs/a-node-without-the-store-served-revoked-keys.md) |
| S1 | Other volumes fill the pool for indexes, and a running disk gives EIO after its next checkpoint. | Fixed in 3ff92301 | `TestOthersIndexesFailNothingOfARunningVolume` in `internal/agent`, `TestAGrowingIndexStopsOnlyItsOwnCheckpoints` in `volume`, `TestAFullPoolRefusesNoChainThatIsSmallOrRequired` in `layer` | A server loads all its volumes' indexes when it starts, for which opens wait up to 2 s, and a volume's record has one more field. | [Journal](../../journal/bugs/other-volumes-indexes-failed-a-running-disk.md) |
| S2 | A small layer that repeats its blocks makes a merge take the agent far beyond its memory limit. | Fixed in 3ff92301 | `TestHostileSnapshotsAreRefusedWithinTheAgentsMemory` in `internal/agent`, `TestAPoolChargesForRepeatedChunks`, `TestWritersAndPoolsAgreeOnTheCostOfRepeats` and `TestStoredIndexesAreNotReadBeyondThePool` in `layer`, `TestAnImpossibleKindDoesNotGetItsIndexPastThePool` in `layer`, `TestRevertedPagesTakeABoundedNumberOfExtents` in `internal/agent/vmm` | An agent counts repeated data in an index as if it were stored again, maps no memory file above 1 TiB, and makes opens with large indexes wait for each other. | [Journal](../../journal/bugs/a-small-snapshot-could-exhaust-the-agent.md) |
| S4 | One VMM can write into the running memory of other tenants' forks of the same template. | Fixed in 21c5acf6 | As A4 | As A4 | [Journal](../../journal/bugs/one-vmm-could-write-into-every-fork.md) |
| S5 | Long namespaces in grants stop a shard's usage reports for good, and so other tenants' writes. | Fixed in 7e771576 | `TestALongNamespaceInAGrantStopsNoOtherTenant` in `test`, `TestReportsOfLongAccountsFitInARequest` in `internal/catalog/tenants` | None. | [Journal](../../journal/bugs/long-namespaces-in-grants-stopped-other-tenants.md) |
| S9 | One tenant's 3,400 snapshots of one age stop other tenants' retention rules, and status is silent. | Fixed in 627767f8 | `TestSnapshotsThatDisplaceNothingHoldUpNoPass` in `internal/tenancy/retention` | A value of the label that has more than 32 MiB of undecided snapshots takes several passes to prune. | [Journal](../../journal/bugs/one-tenants-snapshots-stopped-all-rules.md) |
| S10 | A small layer that repeats its blocks hangs the agent's status and its list of all volumes. | Fixed in 3ff92301 | As S2 | As S2 | [Journal](../../journal/bugs/a-small-snapshot-could-exhaust-the-agent.md) |
| S11 | A thief with a leaked root key gets an admin's key that outlives the revocation of that root key. | Fixed in 7e771576 | `TestAThiefKeepsNoKeyOnceTheLeakedRootIsRevoked` and `TestRevokingARootKeyStopsTheWritingOfItsGrants` in `test`, `TestAHoldThatDoesNotKnowItsRootKeyLapsesWithAny` in `internal/server/auth` | After `keys add-root`, new API keys must be made with an admin's certificate or a new key. The terms of a hold have one more field. If a root key was ever revoked, sandboxes that run across the upgrade to row format 9 need `volume extend`. | [Journal](../../journal/bugs/a-revoked-root-key-left-a-way-in.md) |
| S12 | With PostgreSQL a revoked node keeps its shards, and the other nodes believe its answers to pins. | Fixed in 7e771576 | `TestARevokedNodeLosesItsShardsWithPostgreSQL` in `test` | Each read and write on a multiplexed connection between nodes checks the certificate again. | [Journal](../../journal/bugs/a-revoked-node-kept-its-shards-with-postgresql.md) |
| S13 | A layer of 16 KB with a huge description of its VMM takes the agent far beyond its memory limit. | Fixed in 3ff92301 | As S2 | As S2 | [Journal](../../journal/bugs/a-small-snapshot-could-exhaust-the-agent.md) |
| S14 | Each open reads a huge index whole before it is refused, which takes the agent beyond its memory limit. | Fixed in 3ff92301 | As S2 | As S2 | [Journal](../../journal/bugs/a-small-snapshot-could-exhaust-the-agent.md) |
| S15 | A layer of 49 bytes with a huge memory file makes a checkpoint take the agent far beyond its memory limit. | Fixed in 3ff92301 | As S2 | As S2 | [Journal](../../journal/bugs/a-small-snapshot-could-exhaust-the-agent.md) |
| S16 | A QEMU that its guest controls can fill the agent's memory with one endless reply. | Fixed in b1543eb2 | `TestAnEndlessReplyKeepsTheAgentWithinItsMemory` in `internal/agent`, `TestHugeFirmwareAndDevicesAreRefused` in `internal/agent/vmm`, `TestAReplyWithVeryManyValuesIsNotDecoded` in `internal/agent/vmm/qmp` | A VM whose firmware, or whose devices' state, has more than 16 MiB cannot be captured. | [Journal](../../journal/bugs/qemu-could-exhaust-the-agents-memory.md) |
| V1 | Other volumes' indexes use up the host's budget, and a running sandbox's disk then gives EIO. | Fixed in 3ff92301 | As S1 | As S1 | [Journal](../../journal/bugs/other-volumes-indexes-failed-a-running-disk.md) |
| V9 | A small hostile index stalls the agent's status, and makes a merge take memory without limit (also S10). | Fixed in 3ff92301 | As S2 | As S2 | [Journal](../../journal/bugs/a-small-snapshot-could-exhaust-the-agent.md) |
| V12 | One volume's forced merge of a damaged chain keeps every other volume on the host from being saved. | Fixed in 3ff92301 | `TestTheForcedMergeOfADamagedChainStopsNoOtherCheckpoint` in `internal/agent` | An open, a checkpoint or a merge fails after 5 s of wrong bytes from the store, where it used to wait, and a forced merge of more than 1 GiB waits for other merges. | [Journal](../../journal/bugs/one-forced-merge-stopped-all-checkpoints.md) |

## Crashes and hangs

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| A6 | An ioctl or listxattr with a large buffer is never answered; its process cannot be killed and keeps a hold. | Fixed in 27c9bd43 | `TestARequestWithALargeReplyIsAnswered` in `internal/agent` | None. | [Journal](../../journal/bugs/a-request-with-a-large-reply-was-never-answered.md) |
| E6 | 512 pins that wait at the limit on holds keep the SDK from sending the release that would free them. | Fixed in 513da9d1 | `TestRefusedPinsHoldUpNoRelease` in `client`; `TestAbandonedReleasesDoNotOutlastAnOverload` in `test`, which `make hardship` runs | Releases whose callers have given up are sent one at a time for each shard, so a backlog of them takes longer to clear. | [Journal](../../journal/bugs/releases-shared-a-lane-with-pins.md) |
| R10 | squash repeats two calls for ever if the snapshot has a name that its caller may not list. | Fixed in 06985994 | As R13 | As R13 | [Journal](../../journal/bugs/the-go-sdk-mishandled-a-squashs-answers.md) |
| A11 | When the reader of the agent's log ends, both processes die of SIGPIPE and every VM loses its files. | Fixed in 27c9bd43 | `TestVMsOutliveTheReaderOfTheAgentsLog` in `internal/agent` | None. | [Journal](../../journal/bugs/daemons-died-with-the-reader-of-their-log.md) |
| A12 | If the cache's directory cannot be made, no new server starts and every VM hangs. | Fixed in 27c9bd43 | `TestAServerStartsWithoutItsCache`, `TestTheServerStaysIfItsSuccessorCannotReadTheClusterFile` in `internal/agent`, `TestAHungCheckOfTheSuccessorStopsNoRestart` in `internal/agent` | `SIGHUP` no longer replaces the server with a program from before this fix. | [Journal](../../journal/bugs/no-server-started-without-its-cache.md) |
| A16 | With grants, a memory file whose hold was lost never gets another, and new VMs that share it hang. | Fixed in 254a51d2 | As K25 | As K25 | [Journal](../../journal/bugs/a-lost-hold-was-not-taken-again.md) |
| C7 | The fence agent powers off a rebooted, living machine whose new holder has another name under the same host. | Fixed in 6d30467a | `TestTheAgentSparesAMachineThatLivesUnderAnotherName` in `internal/hosts` | A suspect whose machine lives on under another name now waits for that machine or for an operator to fence it. | [Journal](../../journal/bugs/the-fence-agent-powered-off-a-living-machine.md) |
| C9 | A damaged ownership record stops its shard at the next start, and force-start finds nothing to take over. | Fixed in fabc974f | `TestADamagedRecordCanBeSalvaged` in `test` | None. | [Journal](../../journal/bugs/a-damaged-ownership-record-could-not-be-taken-over.md) |
| E7 | Nodes never leave an old PostgreSQL primary that was made read-only, so nothing commits after the failover. | Fixed in 513da9d1 | `TestNodesLeaveAnOldPrimaryThatIsReadOnly` in `internal/engine/postgres` | None. | [Journal](../../journal/bugs/nodes-stayed-with-a-read-only-primary.md) |
| E10 | A leader whose heartbeats arrive but whose entries do not keeps its shard, and nothing commits. | Fixed in b18a6a83 | `TestALeaderThatGetsNothingDoneMakesWay`, `TestALeaderWhoseReadsHangMakesWay`, `TestADemotedReplicaStandsOnlyIfNoOtherWins`, `TestAFaultOfAllReplicasMovesNoLeaderAbout`, `TestAFollowerThatGetsOnlyHeartbeatsIsNotReady` in `internal/engine/raft` | Such a fault still stops its shard for 12 s, and a report between nodes has one more field, which older nodes ignore. | [Journal](../../journal/bugs/a-leader-that-got-nothing-done-kept-its-shard.md) |
| E15 | One write that finds the disk full during a scan stops the replica until its process is killed. | Fixed in 804de2da | `TestAFullDiskDuringAScanStopsNoReplicaForGood`, `TestAFailedSyncOfADirectoryEndsNoProcess` in `internal/engine/raft`, `TestAFailedReplicaThatCannotBeStoppedEndsTheEngine` in `internal/engine/raft` | A node ends, to be started again, if a failed replica has not stopped after a minute. | [Journal](../../journal/bugs/pebble-hung-or-panicked-on-a-failed-write.md) |
| E16 | Releases that callers gave up on are all repeated at once, so an overload outlasts its load. | Fixed in 513da9d1 | As E6 | As E6 | [Journal](../../journal/bugs/releases-shared-a-lane-with-pins.md) |
| E19 | A leader whose rows hang reports itself as stopped but keeps its shard, and nothing commits. | Fixed in b18a6a83 | As E10 | As E10 | [Journal](../../journal/bugs/a-leader-that-got-nothing-done-kept-its-shard.md) |
| K6 | A leader whose requests for layers all fail keeps its shard, nothing is published, and status is silent. | Fixed in 806f5be0 | `TestALeaderThatCannotDeleteHandsOver` in `test`, `TestALeaderThatCannotSealHandsOver` and `TestStatusReportsARuleThatWillExpireLayers` in `test`, `TestARoleThatHasLostOneKindOfWriteMakesItsNodeUnusable` in `internal/store` | One more read a minute for each node and bucket, and four more requests in the poll after a request for a layer has failed. | [Journal](../../journal/bugs/the-monitor-missed-faults-that-spare-the-marker.md) |
| K7 | With PostgreSQL, a node that nobody can reach keeps its shards until an operator stops it. | Fixed in 513da9d1 | `TestANodeThatNobodyCanReachLosesItsLeases` in `test`, `TestOfTwoNodesTheOneThatNobodyCallsLosesItsLeases` in `test` | With PostgreSQL, each node pings each other twice a second, and there is one more table. | [Journal](../../journal/bugs/an-unreachable-node-kept-its-leases.md) |
| K9 | A clock that was ahead at the founding has every token refused as expired until that time has come. | Fixed in 8251eacd | `TestAWrongClockAtTheFoundingExpiresNoToken` in `test`, `TestStatusTellsOfAHorizonThatIsAhead` in `internal/shard` | None. | [Journal](../../journal/bugs/a-wrong-clock-at-the-founding-expired-every-token.md) |
| V4 | A host's clock that was ahead for a moment stops all its checkpoints until that time has come. | Fixed in e7b3c29f | `TestTokensFollowAClockThatIsPutBack` in `internal/ids`, `TestAPublishFromAWrongClockStopsNoLaterCheckpoint` in `volume`, `TestARequestForAHoldFromAWrongClockIsGivenUp` in `volume` | None. | [Journal](../../journal/bugs/a-clock-that-was-ahead-stopped-checkpoints.md) |
| V11 | Folding failed checkpoints fills the host's disk, and nothing can be saved once the store is back. | Fixed in f7a574d6 | As V18 | As V18 | [Journal](../../journal/bugs/a-fold-lost-writes-or-filled-the-disk.md) |
| V15 | Under TLS, a host that booted after the backup can never save its volumes after a restore. | Fixed in 254a51d2 | `TestVolumesOutliveARestoreThatLosesTheirHolder` and `TestVolumesOutliveARestoreOfTheCatalog` in `internal/agent`, `TestTheHoldsOfAForgottenHolderAllowNothing` in `internal/server/auth` | A host that acts as a holder which does not exist now gets `not_found`, and no longer `permission_denied`. | [Journal](../../journal/bugs/a-host-could-not-register-again-under-tls.md) |
| V20 | One unreadable file of one volume keeps the agent from starting, so all of the host's VMs wait. | Fixed in f7a574d6 | `TestAVolumeWhoseRecordIsDeletedIsListedAsDamaged` in `volume`, `TestADamagedInodeStopsNoOtherVolume` in `volume`, `TestAPowerCutHidesNoChange` and `TestAVolumeWhoseDirectoryIsDamagedCanBeClosed` in `volume` | The first change after each checkpoint waits for a flush of the volume's directory, which may fall into a VM's pause. A damaged volume keeps its holds until it is closed. | [Journal](../../journal/bugs/a-restart-misjudged-damaged-files.md) |
| C10 | One object for which the store returns errors keeps every shard of a restored cluster from granting. | Fixed in 806f5be0 | `TestOneUnreadableObjectDoesNotStopARestore` in `test` | None. | [Journal](../../journal/bugs/one-unreadable-object-stopped-a-recovery.md) |
| E3 | On slow disks a rebooted replica beside a dead one deposes the leader every two seconds and never gets in. | Fixed in 59ac7fcf | `TestARestartOnSlowDisksGetsInBesideADeadNode` in `internal/engine/raft` | A replica at the start gate waits up to 4 s for a frozen leader's answer, where it waited 2 s. | [Journal](../../journal/bugs/a-restart-on-slow-disks-kept-deposing-leaders.md) |
| V5 | A push that is killed while the bucket is full keeps its hold, so the bucket cannot be emptied. | Fixed in 254a51d2 | `TestAVolumeThatIsClosedUnderABadCredentialLeaksNoHold` in `internal/agent`, `TestAReleaseOutlastsARefusedCredential` and `TestAPinWhoseRetryIsRefusedItsCredentialLeavesNoHold` in `client`, `TestAKilledPushDoesNotKeepAFullBucketFull` in `test` | A client whose credential is refused repeats one of its releases every 2 s. | [Journal](../../journal/bugs/a-release-was-given-up.md) |

## Leaks

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| E11 | A disk with no inodes is not seen as full, and each retry leaks goroutines and open files. | Fixed in 804de2da | `TestADiskWithNoInodesIsFull`, `TestADiskThatTakesNoWritesLeaksNothing` in `internal/engine/raft` | A disk with fewer than about a thousand free inodes counts as nearly full. | [Journal](../../journal/bugs/retries-on-a-disk-that-took-no-writes-leaked.md) |
| K11 | A power cut during a restore leaks its hold for ever, although files.md says that it is released. | Fixed in 254a51d2 | `TestAPowerCutDuringARestoreLeaksNoLayer` in `test` | None. | [Journal](../../journal/bugs/a-power-cut-leaked-a-commands-holds.md) |
| K62 | A restore brings back the holds of closed volumes, and the agent neither releases nor reports them. | Fixed in 254a51d2 | `TestAnAgentReleasesTheHoldsThatARestoreBringsBack`, `TestAGrantStaysUsedWhenItsHoldComesBack` and `TestAHostThatIsOffDuringARestoreFencesItsEarlierLife` in `internal/agent` | An agent keeps the IDs of released holds on disk, and lists its holds every four minutes. | [Journal](../../journal/bugs/a-restore-brought-back-released-holds.md) |
| V21 | A volume that is closed while the host's credential is refused keeps its hold until the agent restarts. | Fixed in 254a51d2 | As V5 | As V5 | [Journal](../../journal/bugs/a-release-was-given-up.md) |
| A20 | A host that reboots across a restore never fences its earlier boot, and nothing says so. | Fixed in 254a51d2 | As K62 | As K62 | [Journal](../../journal/bugs/a-restore-brought-back-released-holds.md) |

## Slight

| ID | What goes wrong | State | Tests | Cost | |
|---|---|---|---|---|---|
| A17 | A periodic checkpoint undoes the owner's stop, so a VM that is being moved runs on after its last checkpoint. | Fixed in b1543eb2 | `TestAnInterruptedPauseIsNotTakenForTheOwners`, `TestAVMDoesNotRunAfterItsLastCheckpoint`, `TestAFirecrackerThatIsResumedDuringItsCaptureIsRefused` in `internal/agent` | `--last` is refused for a VM that is running. | [Journal](../../journal/bugs/a-vm-ran-on-after-its-last-checkpoint.md) |
| C8 | gc dry-run leaves out the ancestors on other shards that resuming will delete. | Fixed in 5ea460e0 | `TestADryRunCountsWhatGoesOnOtherShards` in `test` | A shard is marked again whenever more links to it are found dead, so a dry run can take a few times longer. | [Journal](../../journal/bugs/a-dry-run-left-out-other-shards.md) |
| F2 | A user's late retry of SetName or SetExpiry gets not_found, although the first try succeeded. | Fixed in 8251eacd | `TestAUsersLateRetryIsNotFalselyRefused` in `test` | `SetName` and `SetExpiry` have one more field, which only nodes set. | [Journal](../../journal/bugs/a-users-late-retry-got-not-found.md) |
| K67 | A node that stops cleanly answers plain calls with status 499 and no reason, which looks final. | Fixed in 7e771576 | `TestAStoppingNodeGivesNoAnswerThatLooksFinal` in `test` | None. | [Journal](../../journal/bugs/a-stopping-node-gave-answers-that-looked-final.md) |
| R12 | For about a second, ls with a pattern key leaves out the first snapshot of a new namespace. | Fixed in 8251eacd | `TestListShowsTheFirstSnapshotOfANamespace` in `test` | `ls` with a key for a pattern asks every shard once more, through a new call between nodes, which fails on a shard whose leader is not yet upgraded. | [Journal](../../journal/bugs/ls-left-out-a-new-namespace.md) |
| A13 | A checkpoint with --no-vm that fails has removed the VM's state from the volume all the same. | Fixed in b1543eb2 | `TestKeepingTheStateUndoesNoWrite`, `TestAFailedCheckpointWithoutTheVMKeepsItsState` in `internal/agent` | `--no-vm` reads and copies `state` first, and refuses one of more than 256 MiB. | [Journal](../../journal/bugs/a-failed-checkpoint-without-the-vm-removed-its-state.md) |
| E14 | A node with a new disk calls itself ready for good before it has heard of its replica. | Fixed in 37504c6a | As E13 | As E13 | [Journal](../../journal/bugs/a-node-answered-from-stale-member-lists.md) |
| E20 | A failed sync of a directory while a replica opens its rows panics in Pebble, and ends the whole process. | Fixed in 804de2da | As E15 | As E15 | [Journal](../../journal/bugs/pebble-hung-or-panicked-on-a-failed-write.md) |
| F4 | Just after add-root, a new leader refuses a squash for good, saying that its copy cannot be decrypted. | Fixed in c1ea597c | As F5 | As F5 | [Journal](../../journal/bugs/a-passing-doubt-became-a-final-refusal.md) |
| F6 | One false 404 raises the alarm for lost data, and prune is refused for good until the shard asks again. | Fixed in c1ea597c | As F5 | As F5 | [Journal](../../journal/bugs/a-passing-doubt-became-a-final-refusal.md) |
| F7 | After 20 s of errors from the store, prune is refused with exit code 2 and does not wait. | Fixed in c1ea597c | As F5 | As F5 | [Journal](../../journal/bugs/a-passing-doubt-became-a-final-refusal.md) |
| F8 | With a clock 0.9 s slow, a snapshot is dated before an earlier snapshot of a distant ancestor. | Fixed in 627767f8 | `TestASnapshotIsYoungerThanThoseOfAllItsAncestors` and `TestASnapshotIsYoungerThanThoseOfItsAncestorsOnOtherShards` in `test` | A publish reads the rows of its whole chain, up to 60, where it used to stop at the first that had had a snapshot, and looks for descendants of its head; if some may be on another shard, its answer waits 1.1 s. | [Journal](../../journal/bugs/a-slow-node-dated-a-snapshot-before-its-ancestors.md) |
| V10 | After a power cut, a volume that lost a synced write is dropped silently, and not listed with an error. | Fixed in f7a574d6 | As V20 | As V20 | [Journal](../../journal/bugs/a-restart-misjudged-damaged-files.md) |
| A9 | A checkpoint with a lifetime of 250 years is uploaded before it is refused, and raises an alert. | Fixed in b1543eb2 | `TestALifetimeThatIsTooLongIsRefusedAtOnce` in `internal/agent` | None. | [Journal](../../journal/bugs/a-lifetime-that-was-too-long-was-refused-late.md) |
| K29 | status says that all is well while a lifecycle rule is about to expire every layer. | Fixed in 806f5be0 | As K6 | As K6 | [Journal](../../journal/bugs/the-monitor-missed-faults-that-spare-the-marker.md) |
| R11 | prune --older-than with Go's longest duration overflows, and deletes every snapshot. | Fixed in 8251eacd | As R18 | As R18 | [Journal](../../journal/bugs/prune-trusted-one-clock.md) |
| V6 | Deleting a volume's record makes the next server delete its unsaved writes without a word (K27). | Fixed in f7a574d6 | As V20 | As V20 | [Journal](../../journal/bugs/a-restart-misjudged-damaged-files.md) |
| K56 | Each new leader of a shard lets a stolen host make another 16 MiB of holds. | Fixed in 5ea460e0 | `TestANewLeaderAllowsAThiefNoMoreHolds` in `test` | Each leader reads a busy host's holds once. | [Journal](../../journal/bugs/each-leader-allowed-more-holds.md) |
| K57 | doctor passes a store on which an upload's URL can copy any object of the bucket. | Fixed in 5ea460e0 | `TestDoctorFindsAStoreOnWhichAnUploadCanCopy` in `test` | A node with TLS makes four more requests to each bucket when it starts. | [Journal](../../journal/bugs/doctor-passed-a-store-that-copies.md) |
| S6 | A tenant can upload deleted layers again, and keep ten times its quota in the bucket for minutes. | **Open** | `TestATenantKeepsNoMoreInTheBucketThanItsQuota` in `test` | Less than a loss or a wrong answer: a hostile tenant has uncharged bytes in the bucket until the next scan deletes them. | [Journal](../../journal/bugs/a-deleted-layer-can-be-uploaded-again.md) |
| S8 | A tenant who learns the token of another's grant can use that grant up. | Fixed in 12c85de8 | `TestAnotherTenantCannotUseUpAGrant` in `test`, `TestEachRecordOfASharedTokenLastsAsLongAsItsHold` in `internal/catalog` | A token that several machines have sent has further rows, whose keys end in the holder. All other tokens are stored as before. | [Journal](../../journal/bugs/another-tenant-can-use-up-a-grant.md) |
| S18 | A host goes on publishing under a grant after the root key of that grant has been revoked. | Fixed in 7e771576 | As S11 | As S11 | [Journal](../../journal/bugs/a-revoked-root-key-left-a-way-in.md) |
| S19 | A stolen host's empty uploads keep its tenant's quota full after it has been revoked and fenced. | Fixed in 510dcb77 | `TestAStolenHostDoesNotKeepItsTenantsQuotaFull` in `test`, `TestLingeringUsageEndsOnceWithItsRevokedCredential` in `internal/catalog/tenants` | With TLS, an open layer's row has its credential's ID. For the rest of its URLs' hour, a revoked thief can store what it had declared, and that is charged to nobody until the next scan deletes it. | [Journal](../../journal/bugs/a-stolen-hosts-uploads-keep-the-quota-full.md) |
| S20 | A tenant can tell other tenants' snapshot IDs from unknown ones, and so count their snapshots. | Fixed in 70772913 | `TestATenantCannotTellWhichSnapshotsExist` and `TestATenantCannotAgeATemplate` in `test` | A user gets `not_found` for another tenant's snapshot, which the audit log does not record as a denial, and a host gets `not_granted` for an unknown one. | [Journal](../../journal/bugs/a-tenant-can-tell-which-snapshots-exist.md) |
| S21 | With a leaked proof, another host gets a chain's URLs from a node that started while shard 0 was down. | Fixed in 5ea460e0 | `TestAProofIsOfNoUseToAnotherHost` and `TestTheFirstProofOfANewHolderNamesItsHost` in `test`, `TestOnlyAProofThatNamesItsBearerIsEvidenceForLong` in `internal/security/proof`, `TestAProofThatNamesNobodyIsOfNoUseToAnotherHost` in `internal/server/auth` | A proof is up to 10 bytes longer. The previous version still accepts it. | [Journal](../../journal/bugs/a-proof-worked-for-any-host.md) |
| K12 | With PostgreSQL, status forgets a dead node when the database crashes. | Fixed in 513da9d1 | `TestStatusRemembersADeadNodeThroughACrashOfPostgres` in `test` | None. | [Journal](../../journal/bugs/status-forgot-a-dead-node.md) |
