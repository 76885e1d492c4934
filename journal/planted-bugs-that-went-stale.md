# Planted bugs that went stale

**The problem.** The last recorded run of all planted bugs was at f1557bc, with 362. There are now 629, and `make test` checked only that each edit's text was still there.

**The result.** Each of the 629 has been caught, 21 of them only after the mending below. None was deleted, and no survivor showed a fault of the product.

## The run

It had three cores, so it was made in batches while the code moved on. **It was not one `make mutants` at one commit, and it left out the runs with nothing planted.** Only the tests that are new or changed here had those.

| Commit | Which bugs | Run | Not caught at first |
|---|---|--:|--:|
| 3b6c8c98 | The first ones | 384 | 12 |
| d4e109c7 | The rest, and those mended so far | 250 | 6 |
| 71b0f73c | Those of the first batch whose function or test's file had changed | 48 | 0 |
| ed56e661 | Its others that the simulation must catch | 93 | 2 |
| e757aee9 | Its others whose file had changed | 64 | 0 |
| e757aee9 | 108 of its remaining 167 | 108 | 1 |
| 350da6bf to e757aee9 | New ones | 7 | 0 |

So 59 were last caught at 3b6c8c98. One more, `forgetsLaterWrite`, was found stale by the new type check.

## What had gone wrong

| Bug | Why | What was done |
|---|---|---|
| `fencesNotSpread`, `alarmForEver`, `staleBucketAccepted`, `absentRecordIsForeign`, `forgetsLaterWrite` | They did not build. | Planted again |
| `lost-diff-is-ignored` | It only panicked. | It leaves out the note that a diff is under way. |
| `pruneCountsUndecryptable` | The exit code has changed. | It expects the new one. |
| `probeSkipsIfMatch` | The founding is now refused even so, but a running node is still fooled. | It expects the latter. |
| `releaseIsNotRepeated` | It cleared one of a reply's two stamps. | It clears both. |
| `previousFormatUnread` | It refused format 8, and the upgrade now begins from 10. | It refuses 10. The new `oldestFormatUnread` refuses 8. |
| `userfaultfd-in-the-shared-table` | It only copied the descriptor. By reading, the isolated thread could still be the last to close it. | No isolated thread has it. |
| `deposedConfirmsPause` | A pause now always writes, so the weaker wait that it planted is enough. | It does not wait at all. |
| `fullQuotaIsFinal` | A layer that is all rewritten is now replaced, so the test's volume no longer filled its quota. | The test's two layers have different blocks. |
| `ancestorsShardNotAsked` | By reading, shards now also report their losses, which leaves a shorter gap. | `TestNoForkCountsAsKeptBeforeALossIsReported` |
| `separatedForGood` | The cluster starts even so. | `TestAStreamThatWasSeparatedIsDoubtedOnlyOnce` |
| `staleNodeKeepsLeading` | The node led no shard even so. | `TestAStaleOrMissingRecordMakesANodeUnusable` |
| `failedSyncIsDamage` | The write is kept even so. | `TestAFailedSystemCallIsNotReportedAsDamage` |
| `putBackUnprepared` | None of 2,000 schedules found it. | `TestNamesThatArePutBackStopADuplicateOfTheirDeletion` |
| `verdictBeforeShipped` | The same | A case of `TestAnswersThatOthersActOnWaitEvenIfTheyWriteNothing` |
| `secondPlaceStays` | None of 20,000 did. | `TestWhoHasThePlaceAfterALostOpensReceipt`, which also takes over the slow `reinstatesIfFree` |
| `oneCopyWillDo` | None of 250 did. | `TestANameIsReadOnlyFromTwoCopiesOfOneVersion` |

The older tests all remain. These are still open:

- **Why the simulation misses the last four was not found.** Their rules have scripted tests, but other bugs in those races would go unseen.
- Which second guard hides `separatedForGood`, `staleNodeKeepsLeading` and `failedSyncIsDamage` was not shown.
- `diskFilledAtOnce` survived beside nine other runs, and was caught alone. The fill waits for idle cores, and its test looks for only half a second.

A wrong guess: `deposedConfirmsPause` was first taken for a shift of the schedules, and given a scripted test. It survived that too.

## Noticing sooner

`TestMutantsTypeCheck` checks each changed file against the rest of its package, without the other files' function bodies. All take 5 s of CPU.
It skips a file whose package imports another that the same bug changes.

## Building sooner

A bug took about 35 core-seconds. Without DWARF, the simulation with a bug in `catalog` still took 20 to build. Of those, 0.9 were for `catalog` and 1.2 for the link, and most were for the packages above.
The go command compiles those again whenever an import's archive changes. `lab/mutants/reuse` does so only if the import's export data changes, which it did in 2 of the first 9 builds of `catalog`.

With both changes, the batch of 250 took 17 core-seconds for each bug, with its test and its survivors. That is another sample than the 35, and no change was timed by itself. Nor was the tools' `GOGC=800`.
Most of the time now goes to tests that catch their bug by waiting in vain.
