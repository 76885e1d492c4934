# A late publish outranked confirmed checkpoints

- **Bugs:** R1, R16, R2, R4
- **Status:** fixed
- **Tests:** `TestALatePublishDisplacesNoConfirmedCheckpoint` and `TestAForkWithAnUnrelatedLabelKeepsItsOriginal` in `internal/agent`, `TestAStalledUploadDisplacesNoLaterCheckpoint`, `TestOneSlowNodeMakesPruneDeleteNothingNew` and `TestUpgrade` in `test`, `TestRetentionWithWritersThatOverlapAndPublishLate` and `TestWhatCountsAsNewer` in `internal/tenancy/retention`, `TestASandboxsLatestCheckpointDisplacesAllBeforeIt` and `TestAStaleVolumeNeverBeginsAgain` in `volume`, `TestARuleOnANodeOfThePreviousVersionIsRefused` in `internal/tenancy/retention`
- **Cost:** `Publish` has four more fields and a snapshot's row three (about 10 to 20 bytes), writers that overlap each keep their own last N, and snapshots of format 8 displace nothing until they are a week old.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Under `--keep-last 1`, a rule or `prune` deleted a sandbox's last confirmed checkpoint in favour of older data. It took a publish that arrived late, an upload
that stalled, one slow node, or a fork that inherited its original's label.

## What caused it

Retention put all snapshots into one order, by the time at which their publishes arrived. Some pairs have no order.

## How it was fixed

A snapshot records its writer, its step, and the earliest time at which the writer may have begun. It counts only against snapshots that were certainly published before
then, and against its own writer's earlier steps (`internal/tenancy/retention/order.go`). Rules and `prune` share that code.

- A caller that sends no beginning gets one from its holds.
- The latest time of a publish is never before its token's, so a slow node cannot make a snapshot look old enough to delete.
- A fork that inherits a label without giving it claims no beginning, and so displaces only its own checkpoints.
- A volume that gets a new holder stays the same writer, by naming its first holder.
- A volume that the previous version opened begins when that version last wrote its record.

`PruneByHostClock` demanded that a publish with an old token displace a snapshot that was made meanwhile. It now demands that both stay, and still that no host's clock decides a date.

A node of the previous version goes by the dates alone. So an upgraded shard refuses its `prune --keep-last`, and does not confirm the snapshots that its rules would keep (`knows_writers` of `CheckKept`).

[An agent of the previous version, and a fast clock](two-kinds-of-stale-host-displaced-their-successor.md), needed fixes of their own.
[A stale host that opens the sandbox again](a-stale-host-that-opens-again-looks-like-a-rollback.md) is an open bug.

## Limits

- The old bug remains among the snapshots whose shards no upgraded node has led yet. No upgraded code takes part in that.
- Forks that borrow a label never displace each other, so more is kept than the rule asks for.

## Review

A second engineer found that a stale volume began again, and so displaced its successor's checkpoint, when it got a new holder and when its agent was upgraded. Both are fixed, and `TestAStaleVolumeNeverBeginsAgain` failed before that.
The new `PruneByHostClock` is as strict as the old one: it checks the dates directly, and still demands the deletions that are certain. By reading, the selector, copies and the refusal of the previous `prune` held.
