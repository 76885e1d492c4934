# A restore after an undo waited for the undone cluster's last commit

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreCanFollowOneThatWasUndone` in `test`
- **Cost:** A restored shard that has stored no member list yet reads one more object when it starts.
- **Found by:** the reviewer of the fix for undoing a restore with more shards

## How it showed

A restore was undone, and another was begun before the old cluster had taken the bucket back. The new nodes never became ready: "the shard's ownership record names a commit that no voter's disk has".

## What caused it

Two fixes met. [One](old-disks-started-under-a-later-ownership-record.md) holds disks at the gate under a record of their own generation, and the second restore has the generation of the first.
[The other](a-restore-with-more-shards-could-not-be-undone.md) had taught only the check for founded shards to tell those two apart.

## How it was fixed

Both now ask the same question, whether this cluster wrote the record (`store/origin.go`).
