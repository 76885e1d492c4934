# A shard could be forced to start while it was electing a leader

- **Bugs:** forced-in-election
- **Status:** fixed
- **Tests:** `TestAShardThatIsElectingALeaderCannotBeForced` in `internal/engine/raft/cluster`
- **Cost:** If a majority runs and still elects no leader, as when a disk hangs, the operator must stop the node at fault before forcing the start.
- **Found by:** the author of the fix for the forced start that passed over a learner's log; its reviewer reproduced it

## How it showed
A leader was killed, and `force-start --yes` ran before the others had elected the next. It forced the shard, which gave up healthy replicas, recovered and paused its deletion.
With five voters, the other three could also elect a leader meanwhile, whose commits the forced start would give up. That loss was not seen in a run.

## What caused it
A shard counted as stalled if it had no leader and a voter was absent. That is also true in every election after a node has died.

## How it was fixed
A shard whose majority runs is not stalled. The survivor checks that again when it is asked to force the start.
