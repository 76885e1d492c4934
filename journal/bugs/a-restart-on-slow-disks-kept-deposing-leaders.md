# A restart on slow disks kept deposing leaders

- **Bugs:** E3
- **Status:** fixed
- **Tests:** `TestARestartOnSlowDisksGetsInBesideADeadNode` in `internal/engine/raft`
- **Cost:** A replica at the start gate waits up to 4 s for a frozen leader's answer, where it waited 2 s.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
With five replicas, one of them dead, and syncs of 350 ms, a restarted replica was still at the start gate after 45 s and 17 elections.

## What caused it
A quorum confirmation needs a commit, a handover and another commit. The replica allowed 2 s for all three, and then forgot the first commit and began again.

## How it was fixed
The term of the first commit is kept for the whole of one stay at the gate, and never longer. Each call to the leader has its own timeout, which is longer than a commit's.

## Review
A second engineer moved the test from a tmpfs back to the real disk, where it also passed with 150 and 250 ms added to each sync. By reading, the kept term is safe, since it never outlives one stay at the gate.
Of the tests that got longer election timeouts with this fix, `TestNoVoteIsGivenBeforeItIsDurable` missed a vote that was sent before its sync, because it always hung the follower that stands first. It now hangs each in turn, and a mutant checks that.
