# A rehearsed restore ended a cluster that was serving

- **Bugs:** K3
- **Status:** fixed
- **Tests:** `TestARestoreRefusesAClusterThatServesAfterACrash` and `TestARestoreRefusesANodeThatHasNoMajority` in `test`
- **Cost:** Each node makes one more GET every 2 s, and a restore takes 7 s longer.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A rehearsal's file named the real bucket, while the cluster served after a crash with one shard still down. The restore was accepted, the node exited, and a snapshot that it had just confirmed was not in the backup.

## What caused it

`checkStopped` took an unchanged ownership record for a stopped cluster. But a cluster writes no record while it waits after a crash, or has no majority.

## How it was fixed

The command first calls the roll. It writes a question into one small object, which every node polls beside the object that announces a restore. A node overwrites it with its URL, whatever state its shards are in, and the command then refuses. The old check stays, for nodes of the previous version.

A cluster that cannot answer is [still not seen](a-restore-ends-a-cluster-that-is-silent.md).

## Review

A second engineer read the roll call, and found no way in which it misses a node that polls. Like the rest of the command, it [failed at the first lost reply](a-false-404-stopped-a-restore.md), which is now fixed.
