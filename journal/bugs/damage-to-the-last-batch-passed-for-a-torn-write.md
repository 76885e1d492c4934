# Damage to the last batch passed for a torn write

- **Bugs:** E2
- **Status:** fixed
- **Tests:** `TestNoWriteIsSavedBeforeTheNoteOfItsBatchIsSynced`, `TestADamagedNoteLetsNoBatchPassForATornEnd` in `internal/engine/raft/wal`, `TestPowerCutAndDamageToTheLastBatch` in `internal/engine/raft`, `TestADeletedNoteLetsNoBatchPassForATornEnd` in `internal/engine/raft/wal`
- **Cost:** Each batch of the write-ahead log takes two syncs, one after the other; in a trial of this fix the median commit of three replicas went from 0.9–1.2 ms to 1.2–1.7 ms.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
After a power cut, and damage to eight bytes of the last batch, a lone replica served without an acknowledged commit. It gave no warning, and deletion went on.

## What caused it
The file `last-sync` tells a damaged batch from one that was torn before its sync. It was itself synced only four times a second, so after a power cut it could name an earlier batch.

## How it was fixed
It is synced before anybody is told of the batch, and the batch fails if that fails. The loss is then noticed: the replica counts as a lost disk, and a shard with no majority of good logs waits for an operator.

A write now takes twice as long on a slow disk. With syncs of about 150 ms added by a busy machine, `TestAHandoverSucceedsOnSlowDisks` failed, because a leader allowed its successor at most 1 s for its writes. That limit has doubled too, and [handovers needed more than that](handovers-gave-up-too-soon-on-slow-disks.md).

A `last-sync` that was missing said nothing at first, because it was made only after the first batch. It is now made when the log is opened, so after a crash a missing one counts as a damaged one does.

## Review
A second engineer damaged both `last-sync` and the last batch, which still passed for a torn write. After a crash, a damaged `last-sync` now counts as a lost end of the log, so a lone replica then waits for `force-start`.
A third read how a missing note meets a new log, a clean stop and the files of 1d1ce3a, and found no false doubt, except of a log that crashes before it has acknowledged anything.
