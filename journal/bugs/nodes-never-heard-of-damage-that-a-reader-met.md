# Nodes confirmed snapshots on a layer that a reader had found damaged

- **Status:** fixed in part
- **Tests:** `TestAPushFailsOnDamageThatARestoreHasMet` in `test`; `TestASuspectIsJudgedOnlyByTheNodesOwnReads` in `internal/collector`; `TestAReadReportsWrongBytesFromTheStore` in `volume/cache`
- **Cost:** A new field, `GetLayerRequest.suspect`. A failed read waits up to 2 s for its report, and the node reads the whole layer.

## How it showed

A model that tested cb26539d found it. `restore` exited with 5 on a damaged layer. 20 s later `status` exited with 0, and a push on that layer was confirmed.

## The cause

Readers had no way to report damage, and the scrub may take years to read every byte.

## The fix

A `Hold` reports a layer whose bytes are denied or wrong, at most once in 30 s. The shard then reads that layer whole, by the scrub's rules.
It does not take the reader's word: the reader's own network may be at fault, and a finding stops everybody's publishes on that layer.

The case `DamagedObjects` of `TestFiles` can now raise an alarm, which pauses deletion. It became `TestDamagedObjects`, unchanged, on a cluster of its own.

## Saves wait for the verdict

At first a snapshot was still confirmed between the report and the third failed read, which is 4 s at least.
Now a publish or a rollback gets `unavailable` while a layer of its chain awaits its verdict. A layer on which the store stays silent stays a suspect.
Other shards learn of that through `ConfirmLosses`, which they ask anyway. It has no new field, and an older node takes the answer for a loss that may end.

The model `suspect` shows that four rules are needed: the answer reads the list before the rows, a finding is committed before its layer leaves the list, silence clears nothing, and a reading answers no report that came after it began.
`TestNoSnapshotIsConfirmedJustAfterAReaderHasMetDamage`, `TestASaveOnAnotherShardWaitsForTheVerdictOnAReport` and `TestAReadingThatBeganBeforeAReportDoesNotAnswerIt` test the code.

Anybody who may read a template could stop its forks' saves by reporting it again and again. So a report that held saves up and proves false earns its layer a respite of 240 times as long, and at most an hour.
In it, a report holds saves up only once the node's own read has failed (`TestFalseReportsLeaveSavesMostOfTheTime`). A time limit on the wait would take silence for a verdict.

**It costs** a publish one atomic load while the shard has no suspects, and otherwise a walk along its chain. After a false report, saves on that layer wait for one whole reading. If that takes over 30 s, the Go client gives up with `missing_layer`, and the save must be repeated.

The Python and TypeScript SDKs read no layers, so they have nothing to report.

### What failed

A tester (a model) broke the first version in two ways.

| It had | What went wrong | Now |
|---|---|---|
| One task, with 30 s for each try | Beside a hanging suspect, a false report held another tenant's save for 31 s. | A try lasts 3 s, and a suspect that gets no answer moves to a task of its own (`TestAHangingSuspectHoldsUpOnlyItsOwnSaves`). |
| One respite for the shard, since a reporter could take a chain's layers in turn | A third tenant's true report then held up nothing, and its checkpoint was confirmed on damage. | Each layer has its own, which is long enough for a chain of 60. |

Another tester (a model) found that `sandbox create` and `sandbox fork` did not wait, since `LookUpSource` knew only findings. It now counts its shard's suspects too (`TestANewSandboxWaitsForTheVerdictOnAReport`).

## What remains

- A new sandbox does not wait for a suspect that is on another shard than its source. Its saves do. Asking would cost every such fork a call to each shard of its chain, and was not tried.
- A report lives only in the leader's memory, so after a change of leader the next failed read must repeat it (`TestAReportOfDamageOutlivesItsLeader`). Closing that needs a row for each report, and so a new format. It was not tried.
- While the layer's shard is silent, a publish on another shard asks the store for the ends of its objects, which misses a flipped bit.
- During a layer's respite, a snapshot can be confirmed between a true report and the node's first failed read.
- The list holds 1,024 layers, and drops further reports.

## In 0.4

A report now has a row until its layer has been read, and a new leader loads those before it serves. That ends the second of these cases. A report costs one more commit, which waits for no bucket, so a recovery from the bucket alone can still lose it.
The other cases remain. The silent shard and the respite are choices between this loss and saves that one dead shard, or one false reporter, could stop.

[A later change](../losses-that-no-design-ends.md) has the reporter wait during a respite, and refuses a report that finds the list full.
