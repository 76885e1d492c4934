# A leader that got nothing done kept its shard

- **Bugs:** E10, E19
- **Status:** fixed
- **Tests:** `TestALeaderThatGetsNothingDoneMakesWay`, `TestALeaderWhoseReadsHangMakesWay`, `TestADemotedReplicaStandsOnlyIfNoOtherWins`, `TestAFaultOfAllReplicasMovesNoLeaderAbout`, `TestAFollowerThatGetsOnlyHeartbeatsIsNotReady` in `internal/engine/raft`
- **Cost:** Such a fault still stops its shard for 12 s, and a report between nodes has one more field, which older nodes ignore.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
Nothing was committed beside two healthy replicas, when the leader's entries were lost while its heartbeats arrived, or when a write to its rows hung.

## What caused it
A leader kept its place by its heartbeats alone, and looked only at its write-ahead log to decide whether it should leave.

## How it was fixed
There is now [one test of progress](../../docs/internals/replication.md#a-replica-that-gets-nothing-done) for all causes: a replica's rows must move while it has entries to apply.
A leader that fails it steps down, if a majority has no known fault. Stepping down alone is not enough, because that node has the longest log and would win again. So it is demoted for a while, and stands last.
A stalled or demoted replica is a problem in `status`.

## Limits
A fault of the whole network cannot be told from the leader's own, so it costs one change of leader. Nothing commits during such a fault anyway.

## Review
A second engineer made a leader's reads hang while its writes went on, and it kept its shard for the whole minute of the test. The rows now time their reads from the disk, and such a leader makes way after 22 s. The demotion and the rule for faults of all replicas were only read, and showed no fault.
