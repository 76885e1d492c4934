# A restore ends a cluster that is silent

- **Bugs:** silent-cluster
- **Status:** open
- **Tests:** `TestARestoreRefusesAClusterThatIsFrozen` in `test`
- **Cost:** A loss of what came after the backup, on an operator's confirmed order.

## How it showed

A rehearsal's file named the real bucket while the cluster was frozen. The restore was accepted. A cluster that is stopped, or cut off from the bucket, fares the same.

## What caused it

Such a cluster answers no [roll call](a-rehearsed-restore-ended-a-serving-cluster.md), and writes no record.

## How it could be fixed

It cannot be. A cluster whose machines are off looks exactly like one whose machines are destroyed, from the bucket and from the network. The first needs a refusal, and the second is what a restore is for.
Only the operator knows which it is, so the command names the bucket and asks.

## What is left

Until a new node has started, the runbook's way to undo the restore saves everything.
