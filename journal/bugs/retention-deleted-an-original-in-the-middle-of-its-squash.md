# Retention deleted an original in the middle of its squash

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestRetentionKeepsAnOriginalInReserveOnceItsNameHasMoved`, `TestARecoveryNotesAgainThatANameHasMovedToACopy` and `TestAnOriginalThatRetentionHasDeletedComesBackOnlyForItsName` in `internal/recoverer`, `TestARestoreHasANameWhoseOriginalWasPrunedDuringItsSquash` in `test`
- **Cost:** Moving a name from a snapshot to its copy takes one more commit on each of two shards, and waits while the original's shard is down. A snapshot's row, `Intent` and `DeleteSnapshot` have a new field. The layers of such an original stay until the next backup, even if its copy is deleted.
- **Found by:** A tester of the core.

## How it showed

A named snapshot is in the backup, and only its name keeps it from its expiry or a rule. `squash` moves the name to the copy, and then asks for the deletion, which reads the whole copy.
Retention deleted the original in that time, and its layers went. The squash succeeded. After a restore, the copy was unknown and the original had no layers.

## What caused it

Only the squash's own deletion left [a reserve](a-restore-loses-what-was-squashed-since-the-backup.md). The original's shard did not know that the name had gone to a copy.

## How it was fixed

Before shard 0 moves a name from a snapshot to its copy, it has that snapshot's shard note the copy. A rule, an expiry or `prune` then leaves a reserve that lasts until a newer backup, even if the squash was killed. The original comes back if a name returns to it.
Shard 0 does this by itself, so it holds for older SDKs too. The test and the tester's script failed without the fix, and pass with it.

## Limits

A user's own `rm` of the original, and an earlier version's `prune`, were left out at first. They now [leave a squash's reserve](a-plain-deletion-during-a-squash-left-no-reserve.md).
A copy that a node of an earlier version has published is not known to be one, which is [an open bug](an-earlier-versions-copy-is-not-known-to-be-one.md).
One without `copy_of` breaks no promise, because it is an ordinary publish, and a restore keeps neither that nor a snapshot that has since lost its name and been deleted.

## Review

At first the noted copy counted as the snapshot's successor. A tester showed that this caused two bugs, because the note outlasts the move. It hid the snapshots that had displaced the original, so a forced start could lose them all.
And if the copy had been lost long before, a pruned snapshot came back by itself. The note now only lengthens the reserve. The tester's scripts pass, and `TestARecoveryRevivesOnlyWhatALostSnapshotHadSuperseded` has the first case.

A second tester showed that a forced start of the original's shard could lose the note, while shard 0 kept the move. Each recovery now makes the notes again from the names' paths, and its test failed without that.
That tester also lost 11 of 60 names to `prune --older-than`, whose requests looked like those of `rm`. They now say that they are pruning, and the test for that failed first.
