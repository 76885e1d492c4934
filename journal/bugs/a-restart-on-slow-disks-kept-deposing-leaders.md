# A restart on slow disks kept deposing leaders

- **Bugs:** E3
- **Status:** fixed
- **Tests:** `TestARestartOnSlowDisksGetsInBesideADeadNode` in `internal/engine/raft`
- **Cost:** A replica at the start gate waits up to 4 s for a frozen leader's answer, where it waited 2 s.

## How it showed
With five replicas, one of them dead, and syncs of 350 ms, a restarted replica was still at the start gate after 45 s and 17 elections.

## What caused it
A quorum confirmation needs a commit, a handover and another commit. The replica allowed 2 s for all three, and then forgot the first commit and began again.

## How it was fixed
The term of the first commit is kept for the whole of one stay at the gate, and never longer. Each call to the leader has its own timeout, which is longer than a commit's.
