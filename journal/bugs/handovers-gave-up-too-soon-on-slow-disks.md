# Handovers were given up too soon on slow disks

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAHandoverSucceedsOnSlowDisks`, `TestAHandoverOnSlowDisksOutlastsOneQuickAcknowledgement` in `internal/engine/raft`
- **Cost:** A handover that fails holds up commits for up to four writes of the slower disk, and at most 2.5 s.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed
`TestAHandoverSucceedsOnSlowDisks` failed on a busy machine, once [each batch took two syncs](damage-to-the-last-batch-passed-for-a-torn-write.md). Its files were then moved to a tmpfs, which hid the fault.
With 150 or 250 ms added to each sync it failed in four of six runs, and as often on the previous version.

## What caused it
- The leader allowed for its successor's disk by one sample. That was often a few microseconds, presumably from an entry that was sent twice.
- It allowed three writes, and a handover can need four.
- A batch's two syncs counted as one write, so a disk passed for hung at half the delay that it took before.

## How it was fixed
The leader goes by the slowest of its own last batch and the samples during the handover, and allows four writes. Each sync counts as a write of its own.
The tests are back on the real disk, with the product's timeouts. With 0 to 250 ms added to each sync, the first then passed 15 of 15 runs.

## Limits
A handover holds up commits, so it is never allowed more than 2.5 s. It can still fail when batches take well over half a second, and then costs an election. No commit is lost by that.

## Review

A second engineer read the change, and ran its tests with the race detector. It only changes when a handover is abandoned, and no commit depends on that. The tests that it changed are stricter than before.
