# A restore after an undo accepted the undone cluster's disks, and served without the backup

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestNothingOfAnUndoneRestorePassesForTheNextOnes` in `test`, `TestARestoreAfterAnUndoneOneIsAnotherCluster` in `internal/store`
- **Cost:** `backup restore` writes one more small object, and a restored node reads one more every two seconds. A restore that follows an undone or interrupted one needs nodes of this version.
- **Found by:** the reviewer of the fix for undoing a restore with more shards

## How it showed

An operator restored a backup, undid that, and restored a newer one, without emptying the nodes' directories. After any other restore, those are refused.
Here the nodes served the first backup, and a snapshot of the second "never existed here". Its layers were reported as unaccounted, which the runbook's next steps delete.
The undone cluster's holders were valid in the next one too, so their hosts would not have noticed the restore.

## What caused it

An undo frees the generation's number. The cluster's name, which directories, databases and peers check, and the secret that signs holders were made from that number alone.

## How it was fixed

Each restore first claims an *attempt* at its generation, by creating `attempts/GENERATION.ATTEMPT` in the bucket. Any attempt but the first is part of the cluster's name and of the secret.
A node stops if its generation's restore names another attempt. First attempts are as they were, so clusters that are already restored need no change.

## Limits

A restore by an earlier version has claimed nothing, and could be missed. Since [a later fix](a-restore-reused-the-name-of-an-earlier-versions.md), no restore takes the first attempt.
