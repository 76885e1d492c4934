# fsck believed a stale denial

**Found by** a model that tested cb26539d, after `TestFalse404sDuringARecoveryLoseNothing` had failed in one run of CI.

**How it showed.** The store denied some layers for a moment. All were back before `fsck` began. It read them whole, and still called them missing or damaged: 48 of 75 in the test.

**Cause.** The background scan asks about 256 layers, and records the verdicts when the slowest has come. Nothing ordered a denial against a later reading.
`fsck` read back the findings that existed at its start, and reported those that existed at its end.

**Fix.** `internal/collector/findings.go` is now the one place that records a denial or clears a finding. A denial counts only if no finding was cleared since it was asked for, and otherwise the store is asked again.
`fsck` reads each finding back at its end, and reports only those that stay.

**Options.**

| Option | Verdict |
|---|---|
| Only read back at the end of `fsck` | A denial that lands just afterwards still raises an alarm, and `gc resume` is then refused. |
| Remember for each layer when it was last read | It needs a table and a rule for forgetting. |
| Drop an outdated denial | The reading that cleared the finding may be the older of the two, so a real loss would wait for the next scan. |
| One counter for the shard, and ask again | Chosen. Findings are seldom cleared. |

**Cost.** A scan that overlaps the return of a layer asks about up to 256 layers twice.

**Tests.** `TestFsckReadsBackAFindingThatArrivesWhileItRuns` and `TestASlowDenialDoesNotUndoALaterReading` in `internal/collector`.
That this race failed the run of CI is inferred from the symptom. That run's logs were not examined.
