# A process vouched for a commit that it never got back

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAProcessThatCatchesUpAfterALossVouchesForNothing` and `TestALogThatReachedItsFloorOnlyInMemoryIsNotKept` in `internal/engine/raft`, `TestModels` in `lab/model`
- **Cost:** The first epoch after full disks waits for new reports, which takes up to about half a second.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

In a review of [the fix for full disks](full-disks-paused-deletion-for-good.md), first in the model and then with real engines. A and B had a commit that C lacked. A started again from an old disk, and before it had caught up, so did B.
The commit was gone, but A and C vouched that nothing was lost. Deletion would have gone on.

## What caused it

A process counted its log as kept from the moment of its pass, and said so once the log was at its floor. But any entry of a later term is beyond the floor, also one from the leader that lacks the commit.
And a log could reach its floor with entries that a full disk then dropped.

## How it was fixed

A log counts as kept from the cold start in which it is first seen at its floor, and it must still have those entries when it is opened again.

Two more rules come from reading, and have no test that fails without them. A learner's log does not count, because no poll takes its floor from there. And the leader uses only reports that it has asked for since its election.

## Review

Another engineer traced floors that fall, counts of cold starts that are used twice, rebuilds and changes of members through the code, and found no order that vouches for a lost commit.
But the rule for learners did not work: a new replica reaches its floor before its log names it at all, and was counted from then on. A log now counts only once it names its replica as a voter, as in the model. `TestALogIsKeptOnlyOnceItsReplicaVotes` failed without that.
