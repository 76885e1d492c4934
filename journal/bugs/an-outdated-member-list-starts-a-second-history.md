# An outdated member list started a second history

- **Bugs:** K23
- **Status:** fixed
- **Tests:** `TestAnOutdatedMemberListStartsNoSecondHistory`, `TestAColdStartWaitsForALearnerThatMayHaveBeenPromoted`, `TestDisksFromBeforeAForcedStartDoNotStartAlone`, `TestAListOfASecondHistoryDeletesNoFilesOfTheFirst`, `TestAForcedStartNamesTheNodesThatTheShardHasMovedTo`, `TestAnEmptyNodeStandsInForALearnerThatTheBucketNames` in `internal/engine/raft`, `TestEachRestoreHasMemberListsOfItsOwn`, `TestOnlyTheFirstBucketCanSayThatThereIsNoMemberList`, `TestAMemberListThatIsDamagedOrGoneIsNotTakenForNone` in `internal/store`, `TestOldDisksOfAShardThatHasMovedWait`, `TestAShardWhoseMemberListIsGoneWaits` in `test`
- **Cost:** While the first bucket is down, no new replica gets a vote and no cold start elects a leader; nor does a replica get a vote in a shard that its ownership record has stopped; a promotion takes half a second longer; each shard has two more objects, which are written once in a term, and one is read every 10 s; a cold start needs an operator if the list is damaged or gone.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed
A shard has moved to other nodes. All its former voters return with disks from before the move, and cannot reach any node that knows better. They started the shard from its old log.
The ownership record stopped that history from answering. But it still committed, and could overwrite or remove the real replicas when the nodes met.

## What caused it
The start gate polled the voters of the latest member list that anybody in reach knew of. The new voters may have joined the cluster after those disks were copied, so there was nobody else to ask.
To those nodes, this is the same as a restart of the whole cluster before the move. Only the bucket differs.

## How it was fixed
[The first bucket has the member list too](../../docs/internals/log.md#regrouping). A leader names a learner there before it promotes it, and a cold start waits for the nodes that are named.
The tests that start old disks were seen to fail without the check at the gate. The model `gate` has new shapes without the assumption that hid this bug. The simulation has no members, so it does not cover it.

These other designs were weighed:

- **Storing the list before a removal** is too late. Once a fourth voter is promoted, it and two others commit, and those two may then go back beside a third that lagged.
- **Adopting the bucket's list,** as if a node had reported it, would let a copy of the shard remove the real replicas. So the list only makes a replica wait.
- **Letting any leader write the list** would let a copy of the shard hold up the original's next cold start. So only the owner of the bucket writes it, or a leader that must move from a full disk before it can show that.
- **Only stopping an unproven history from changing members** leaves its terms and entries, with which it overwrites a replica that both lists have.

Two fault tests were adapted. The audit's `TestForcedStartOfSomeShards` now waits for three voters before it freezes the store, and not after. The torture test shows its copy of the cluster the member lists
as they were when the disks were copied, so that the copy still gets past the gate, and only the ownership records stop it.

An earlier fix stays, for a bucket that has no list: a replica that is removed by a list with none of the voters that it knows keeps its files as `given-up-…`.

## What is left
A shard that has never stored a list [goes by its ownership record](old-disks-started-under-a-later-ownership-record.md), which [does not show every move](old-disks-start-before-a-member-list-is-stored.md).
If the disks of all the nodes that the bucket names have gone back, that is [another bug](all-disks-of-a-replicated-shard-go-back.md).

## Limits
- A copy of the shard that wins the bucket replaces the list. If it has changed its members, the original then needs a forced start, and not only a takeover. It needed `force-start` and a recovery either way,
  and with all its voters up it starts from the best log, so it loses no commit. It has one copy until the others are rebuilt.
- A cold start waits for a learner that the bucket names, even if the promotion never happened, because disks from just before a promotion look the same. It would wait for a dead voter too, so this begins half a second earlier,
  or for as long as the bucket's reply is lost. The wait ends with no loss when that node returns, or an empty one takes its URL. The name goes with the next leader, or with the learner's removal.

## Review
A second engineer found five faults, and saw a test of each fail before it was mended.

- **If a former voter was gone for good, the bucket was never asked.** `status` and `force-start` named only that voter, and so led the operator to give up all that the new nodes had. They now name those too.
- **A list that was deleted counted as none,** so old disks started. The object `listed/SHARD` now tells the two apart.
- **A node believed a wrong or empty bucket that had no list,** in the seconds before its check of the marker ends it. It now reads the marker first.
- **A restored cluster overwrote the old one's lists.** After an undo, the old cluster had none, and a second restore with the same number was given the first one's. Each restore now has its own.
- **The wait for a lost learner advised only a forced start,** although an empty node ends it with no loss.

Late writes, forced starts, a full disk or bucket, and mixed versions held, by reading. The changed tests are as strict, but for two checks that were added: that a start with no list is still cold,
and that the audit's forced shards are still settling after its longer wait.
