# A forced start passed over a learner's complete log

- **Bugs:** forced-past-learner
- **Status:** fixed
- **Tests:** `TestAForcedStartCanBeginFromALearner`, `TestAForcedStartCanBeginFromAReplicaThatWasRemoved`, `TestAForcedStartCanBeginFromARemovedReplicaAlone`, `TestAVoterThatHasGoneBackWaitsBesideALearnerThatHasNot`, `TestAForcedStartNamesALearnerThatIsAbsent`, `TestARemovedReplicaGoesOnceTheShardHasALeader` in `internal/engine/raft`, `TestWhenALearnerHoldsAColdStart` in `internal/engine/raft/cluster`
- **Cost:** A cold start waits for a learner in reach to open its files, and needs an operator if that one knows of commits that no voter has. While versions are mixed, a forced start from a replica with no vote needs the new version on that node and on the one that is asked.
- **Found by:** a tester of the operator's tools, and for the removed replica a tester who followed a lead

## How it showed
One of three voters died, and its replacement caught up. It got no vote, because the store was down. Then the other two voters were lost, and the first came back.
`force-start` started from that voter's old log, and gave up the replacement, which had every commit. With the first voter still dead, it said that no usable log was in reach.

The second tester had a dead voter replaced, and then lost all three present voters. The replaced one came back, and heard of its removal from a node with no replica. `force-start` found no usable log,
or took an older one if a voter had returned with that, and the replaced voter's files were then deleted. `TestAForcedStartCanBeginFromAReplicaThatWasRemoved` has the second case, and `TestAForcedStartCanBeginFromARemovedReplicaAlone` the first.

## What caused it
The forced start chose its survivor as a poll chooses its floor, among the voters. A floor must be a voter's, since only a voter can be elected. A forced start makes a new member list, and has no such need.

## How it was fixed
The survivor is the best usable log on any node in reach, and the forced start gives it the vote. A tie goes to a voter.
The same cause had four more effects, which are mended too:

- **A voter that did not yet know of its promotion** was chosen, and then refused to start.
- **A removed replica** set its files aside as soon as it heard of its removal, and deleted them once a start had been forced from an older log. It now waits at the gate until the shard has a leader.
- **Voters whose disks had all gone back** started by themselves beside a learner that had their later commits. What a learner knows to be committed now holds the start.
  So does a learner in reach that is still opening its files. Without that, the voter slipped through while the learner restarted for its forced start.
- **The plan did not name an absent learner** among the nodes that may have later writes.

The model `force` has new shapes with learners and removals. The simulation has no members.

## Limits
Files that have been set aside needed [a later fix](a-forced-start-passes-over-files-that-were-set-aside.md). Those are of a damaged replica, of a history that was given up or may be a second one, or of a removed replica whose node has been given another. They [are kept](files-set-aside-were-deleted-after-a-forced-start.md).
A cold start does not wait for a learner that is down, so if the disks of all voters have gone back meanwhile, that is [another bug](all-disks-of-a-replicated-shard-go-back.md).
