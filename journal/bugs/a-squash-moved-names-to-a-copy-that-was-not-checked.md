# A squash moved names to a copy that was not checked

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASquashLeavesTheNamesWithTheSnapshotThatStays` in `test`
- **Cost:** A squash of a named snapshot has its copy checked twice.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

The store had lost the copy, so the node kept the original. But its names had moved, and nothing protected it from retention. And if a rule deleted the original just after its names had moved, the squash reported a failure, although it had done its work.

## What caused it

`Client.Replace` moved the names first, and did not remember that it had.

## How it was fixed

It asks for the deletion first. The node checks the copy before it looks for names, so `snapshot_named` shows that the copy is sound. Only then are the names moved, and they are moved back if the node refuses
the copy after all. If the original is gone and the copy has the names that the squash has moved, the squash succeeds.

## Limits

A squash that is killed after it has published leaves both snapshots, as `--keep` does. It has reported nothing, both are listed, and deleting one does not delete the other (K63).

## Review

A second engineer read the steps for a failure or a kill after each, and found none that leaves a name without a snapshot. The killed squash is rightly a limit: its caller was told of no success, and the copy is listed.
