# A late publish outranked confirmed checkpoints

- **Bugs:** R1, R16, R2, R4
- **Status:** fixed
- **Tests:** `TestALatePublishDisplacesNoConfirmedCheckpoint` and `TestAForkWithAnUnrelatedLabelKeepsItsOriginal` in `internal/agent`, `TestAStalledUploadDisplacesNoLaterCheckpoint`, `TestOneSlowNodeMakesPruneDeleteNothingNew` and `TestUpgrade` in `test`, `TestRetentionWithWritersThatOverlapAndPublishLate` and `TestWhatCountsAsNewer` in `internal/tenancy/retention`, `TestASandboxsLatestCheckpointDisplacesAllBeforeIt` in `volume`
- **Cost:** `Publish` and a snapshot's row have three more fields (about 10 to 20 bytes), writers that overlap each keep their own last N, and snapshots of format 8 displace nothing until they are a week old.

## How it showed

Under `--keep-last 1`, a rule or `prune` deleted a sandbox's last confirmed checkpoint in favour of older data. It took a publish that arrived late, an upload
that stalled, one slow node, or a fork that inherited its original's label.

## What caused it

Retention put all snapshots into one order, by the time at which their publishes arrived. Some pairs have no order.

## How it was fixed

A snapshot records its writer, its step, and the earliest time at which the writer may have begun. It counts only against snapshots that were certainly published before
then, and against its own writer's earlier steps (`internal/tenancy/retention/order.go`). Rules and `prune` share that code.

- A caller that sends no beginning gets the time of its hold on the head, which is that of its `AddLayers`.
- The latest time of a publish is never before its token's, so a slow node cannot make a snapshot look old enough to delete.
- A fork that inherits a label without giving it claims no beginning, and so displaces only its own checkpoints.
- A volume that gets a new holder is a new writer, which begins at its last checkpoint.

`PruneByHostClock` demanded that a publish with an old token displace a snapshot that was made meanwhile. It now demands that both stay, and still that no host's clock decides a date.

## What is left

- A stale host that opens the sandbox again, or starts another push, looks like a rollback. So does each new checkpoint of an agent of the previous version.
- A host whose clock is fast by more than its publish was late claims too late a beginning.
- A node that has not been upgraded yet still goes by the dates alone. The previous version's `prune --keep-last` is refused by one that has.
- Forks that borrow a label never displace each other.
