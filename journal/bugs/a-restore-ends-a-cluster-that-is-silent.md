# A restore ends a cluster that is silent

- **Bugs:** silent-cluster
- **Status:** open
- **Tests:** `TestARestoreRefusesAClusterThatIsFrozen` in `test`
- **Cost:** A loss of what came after the backup, but only once an operator has also confirmed that loss and resumed deletion.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A rehearsal's file named the real bucket while the cluster was frozen. The restore was accepted. A cluster that is stopped, or cut off from the bucket, fares the same.

## What caused it

Such a cluster answers no [roll call](a-rehearsed-restore-ended-a-serving-cluster.md), and writes no record.

## How it could be fixed

The restore cannot be refused. A cluster whose machines are off looks exactly like one whose machines are destroyed, from the bucket and from the network. The first needs a refusal, and the second is what a restore is for.
Only the operator knows which it is, so the command names the bucket and asks.

It can be undone, though. The new cluster deletes no layer before `gc resume --restored`, so until then the old disks can take the bucket back. The runbook now says how.
`TestARestoreOverASilentClusterCanBeUndone` does it after the new cluster has published, deleted a snapshot and accepted the loss, and finds every snapshot and hold of the old one.

## What is left

If the operator also resumes deletion, what came after the backup is deleted. That is just what a restore after a real loss must do.
