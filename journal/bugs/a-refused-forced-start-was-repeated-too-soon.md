# A refused forced start was repeated too soon

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAForcedStartCanBeginFromFilesThatWereSetAside` in `internal/engine/raft`
- **Cost:** None.
- **Found by:** the tester of the fix for a forced start that passed over files that were set aside

## How it showed

The [refusal](a-forced-start-passes-over-files-that-were-set-aside.md) said to rename the files, start their node, and run the command again. A script did that with `--yes`, before the node was listening.
The shard started from the older log, and lost a snapshot. The plan had named the node as one that may have later writes, and the files were kept.

## What caused it

A forced start gives up the nodes that are down, and the advice did not say to wait for the one that it had stopped.

## How it was fixed

The refusal and the runbook say to wait until the node answers in `status`, and to confirm only a start from that node. The test checks that the refusal says so.

## Limits

Only the advice has changed. An operator who confirms a start while that node is down still gives up its log.
