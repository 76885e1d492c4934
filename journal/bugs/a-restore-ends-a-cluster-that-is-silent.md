# A restore ends a cluster that is silent

- **Bugs:** silent-cluster
- **Status:** fixed
- **Tests:** `TestARestoreRefusesAClusterThatIsFrozen` in `test`
- **Cost:** A restore needs `--discard-logs` where the bucket has a later catalog.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A rehearsal's file named the real bucket while the cluster was frozen. The restore was accepted. A cluster that is stopped, or cut off from the bucket, fares the same.

## What caused it

Such a cluster answers no [roll call](a-rehearsed-restore-ended-a-serving-cluster.md), and writes no record.

## How it was fixed

At first the restore could not be refused. A cluster whose machines are off looks exactly like one whose machines are destroyed, from the bucket and from the network. The first needs a refusal, and the second is what a restore is for.
Only the operator knows which it is, so the command names the bucket and asks.

It can be undone, though. The new cluster deletes no layer before `gc resume --restored`, so until then the old disks can take the bucket back. The runbook now says how.
`TestARestoreOverASilentClusterCanBeUndone` does it after the new cluster has published, deleted a snapshot and accepted the loss, and finds every snapshot and hold of the old one.

Now [the bucket has each shard's log](../shipping-the-log.md), so neither cluster needs a restore, and the two need not be told apart. A restore is refused while every shard has a log, and names `recover`.

## What is left

An operator who adds `--discard-logs` and resumes deletion still loses what came after the backup. So does one who restores over a silent cluster of an earlier version, which has no logs.
