# A restore lost what was squashed since the backup

- **Bugs:** squash-after-backup
- **Status:** fixed
- **Tests:** `TestARestoreKeepsWhatWasSquashedSinceTheBackup` and `TestTheLayersOfASquashedSnapshotGo` in `test`
- **Cost:** Where there are backups, a squash frees its old layers and their quota only at the next backup, and until then the shard lists the backups every 5 s. Elsewhere it frees them half a second later. The catalog has a new table, and each backup two more small requests on each shard.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A snapshot is in a backup, and is then squashed. After a restore, its layers are gone, and the catalog does not know its copy. The same happens if the squash runs between the copies of two shards.

## What caused it

A squash is a publish and a deletion. A restore loses the publishes since its backup, and cannot undo the deletions.

## How it was fixed

The replaced snapshot leaves a *reserve*, which has its row and a reference to its head (`internal/catalog/reserve.go`). The reserve ends if the bucket has no backup, or once a backup that began after
the squash is complete (`internal/backup/reserves.go`). No clock says which began after it: each backup first stores a note, and the reserve remembers the last note that it saw.

The reserve also ends when the copy is deleted, or the copy of that copy. So data that a user deletes still goes promptly.

A backup that was taken during the squash may have the deletion and lack the copy. The restore sees that from the serials in the manifests, and the recovery revives the original from its reserve.

The test that showed the bug waited for the original's layer to be deleted. It now demands that the layer stays, and reads the files after the restore.

[A forced start](a-forced-start-lost-what-a-lost-snapshot-had-superseded.md) can lose a copy too, so a reserve also waits for every replica.

## Limits

Only the newest backup is protected. An older one may have neither snapshot whole, but the newest then has the copy.
A backup that was taken by hand, or that failed, makes reserves last until another is complete.
A shard makes reserves only once an upgraded node has led it. No older node can lead it after that.

## Review

A second engineer read the mark, `fsck`, the counts and the quotas for reserves, and found them right. [A name could be lost](a-restore-lost-a-name-that-a-squash-had-moved.md), and
[a reserve could end too early or never](a-reserve-trusted-the-listing-of-backups.md). The console showed a reserve as a live snapshot. Those are fixed. `TestDamageToAnyObjectIsNoticed` leaves out the two notes, whose bytes nothing uses, and still damages every object that it did before. A third engineer checked that, and put the task that ends reserves into the simulation, which found [one more way to end one too early](a-short-listing-still-ended-a-reserve.md).
