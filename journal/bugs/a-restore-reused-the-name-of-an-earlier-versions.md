# A restore reused the name of one that an earlier version had made, and that was undone

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreAfterAnUndoneOneIsAnotherCluster` in `internal/store`
- **Cost:** Every restore now needs nodes that know attempts. To restore onto older nodes, use their own `backup restore`.
- **Found by:** the engineer who gave restores their attempts, as a limit of that fix

## How it showed

An earlier version restored a backup. That was undone, and the old cluster took all its ownership records back. The next restore then had the undone cluster's name and secret.
It accepted that cluster's holders and disks, and a forced start on those would have served the wrong backup.

## What caused it

Such a restore has claimed no [attempt](a-second-restore-accepted-the-undone-clusters-disks.md). Only its ownership records showed that it had had attempt 0.

## How it was fixed

A restore no longer looks for traces. It claims attempts from 1, and leaves 0 to earlier versions. Clusters that are already restored keep their names.

## Review of the changed test

Somebody who did not write the fix has read it. It is right to drop the demand that a first restore takes attempt 0, since that was the bug, and the test is stricter about the undone cluster.
But **that demand was also the only check of the name of a cluster with attempt 0,** which upgraded nodes must keep. `TestAClusterThatAnEarlierVersionRestoredKeepsItsName` now checks it.

## Limits

Nodes from before attempts cannot be kept from starting after this version's restore. They take attempt 0, so after an upgrade their directories are refused like an undone cluster's. Nothing is deleted.
Run the older version again, take a backup, and restore that onto upgraded nodes.
