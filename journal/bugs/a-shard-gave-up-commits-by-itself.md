# A shard gave up commits by itself, and trusted disks from before that

- **Bugs:** E1, E17, E12
- **Status:** fixed
- **Tests:** `TestFailedSyncsDestroyNoGoodCopy`, `TestFailingSyncsUnderLoadLoseNothing`, `TestTwoMissingVolumesLoseNoCommit`, `TestDisksThatReturnAfterAForcedStartAreKeptAndRebuilt`, `TestTheSurvivorsRealDiskReturnsAfterAForcedStart` in `internal/engine/raft`, `TestTheLossOfAMajorityOfDisksDeletesNothing` in `test`, `TestVolumesThatAreAttachedLateLoseNothing` in `lab/torture`
- **Cost:** Two lost disks of three, or a lone replica's damaged write-ahead log, stop the shard until `force-start`; a forced shard has one copy until it has rebuilt the others; and a cold start waits for a replica whose disk gives errors.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
- Two seconds of failed syncs on two nodes, while the third was down, lost a commit. Both intact copies were then deleted.
- Two nodes that booted without their volumes elected a third that lagged.
- When such a volume was mounted again, its replica acknowledged entries that it did not have, and a new commit was lost.

## What caused it
When most logs seemed lost, a poll began a new era from what was left, with no operator, and every replica kept its ID. Any error from a disk counted as the loss of its log.
Raft never compares entries below a replica's commit index, so a disk from the abandoned history passed for one that had caught up.

## How it was fixed
- A poll that finds most logs lost gives no pass. `status` says so, and names `tidemark force-start`, which now offers such a shard.
- A forced start removes every replica but the survivor. A disk with commits from an earlier era, which can then only be the survivor's, is set aside and rebuilt.
  Such files are kept under a new name each time, even if their log cannot be opened.
- A replica that has only met a failed system call counts as absent in a poll. A quorum confirmation can still rebuild it.

The torture test plays the operator when it has emptied two disks, and its checker still allows no loss there.

Two old disks, or an old and an empty one, beside a replica that lags, still lose a commit. No disk has it then, which is [a bug of its own, and is open](all-disks-of-a-replicated-shard-go-back.md).

## Review
A second engineer read the gate for crashes in the middle of a forced start, and for old, empty and failing disks in other orders, and found one hole: [two forced starts could have one number](two-forced-starts-had-one-number.md). The tests that used to expect an era now also require that nobody leads before the forced start, so they are stricter than they were.
