# Old disks started a second history under an ownership record that they could not have written

- **Bugs:** no-list-later-record
- **Status:** fixed
- **Tests:** `TestOldDisksWaitUnderARecordThatTheyCannotHaveWritten`, `TestAStartCanBeForcedUnderARecordThatNoDiskHasWritten`, `TestOneLogWithTheRecordedCommitLetsAShardStart`, `TestRowsWithTheRecordedCommitLetAShardStart` in `internal/engine/raft`, `TestOldDisksOfAShardThatMovedBeforeTheUpgradeWait`, `TestOldDisksWithoutAMemberListCanTakeOver` in `test`
- **Cost:** Until a shard has stored its first member list, a cold start reads the ownership record, and needs a voter that both has the recorded commit and reaches the store. Old disks, or a damaged record, then need a forced start and not only a takeover, so the shard has one copy until it has rebuilt the others.
- **Found by:** the reviewer of the fix for the outdated member list

## How it showed
An earlier version moved a shard, and stored no member list. The former voters were upgraded, and started on disks from before the move, while the new voters were down.
They elected a leader. The ownership record kept it from answering, but its log could overwrite the real replicas when the nodes met.

The same happened if both `members/SHARD.json` and `listed/SHARD` were deleted, or if a restored cluster's `restores/N.json` was lost, since its lists are named after that object.

## What caused it
With no list, the start gate knew only what the disks did. The record was judged by committed rows, and so only after an election, which is what does the harm.

## How it was fixed
A record names a commit, which was made before the record was written, and which wrote a row that is never deleted. If the bucket has no list, each voter looks for that row on its own disk,
in the rows and in the entries that have not been applied. Nothing is replayed. The shard starts if one voter has it, because the best log then has it too.

- **An upgrade, and a new cluster that crashes before its first list,** have the commit, and start by themselves.
- **A restored cluster** finds a record of another generation, which does not count.
- **A forced start** is offered, and passes the check until it has had a leader. If the node stops between that and the takeover's first record, `force-start` must be run again.

The models and the simulation do not cover this check, which only ever makes a replica wait.

## What is left
A move after which no record was written [still goes unnoticed](old-disks-start-before-a-member-list-is-stored.md).
