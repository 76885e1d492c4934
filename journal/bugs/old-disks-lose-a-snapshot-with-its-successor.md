# Old disks lose a snapshot together with its successor

- **Bugs:** superseded-on-old-disks
- **Status:** fixed
- **Tests:** `TestARecoveryFromOldDisksKeepsASnapshotsSuccessor` in `test`
- **Cost:** A loss, but only after an operator has ordered a start from disks that lack commits which every replica had.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A snapshot is squashed, or deleted in favour of a newer one. Every replica has both commits, so its layers are deleted. An operator then starts the shard from older copies of the disks, and takes the bucket over.
The successor is unknown there, and the older snapshot's objects are gone. A replica that had been replaced, or a PostgreSQL standby that lagged, is such a disk too.

## What caused it

[A reserve](a-forced-start-lost-what-a-lost-snapshot-had-superseded.md) waits only for the replicas that the shard has.

## Why no fix is possible

A healthy cluster must delete an unused layer within an hour. Nothing tells it whether somebody has a copy of its disks from yesterday, and will start from that tomorrow. In the one case it must delete the layers, and in the other keep them.
Keeping every reserve for most of that hour would help only with younger disks, and would make every squash and rule hold its quota for that long.

Backups are the copies that the cluster does know of, and a squash keeps its layers for the newest. After a takeover, the successor's objects stay in the bucket until `gc accept-loss`.

## How it was closed

Old disks no longer take the bucket over. They wait, and [`recover`](../regrouping.md) loads the shard from its log, which has the successor.
