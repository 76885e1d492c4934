# A drain took the last upgraded voter

- **Status:** fixed in part
- **Found by:** A tester (a model).
- **Tests:** `TestAnUpgradedNodeMayNotLeaveItsShardsToEarlierNodes`, `TestTheLastUpgradedVoterDoesNotHandOverToBeRemoved` and, marked, `TestNoPlanRemovesTheLastUpgradedVoter` in `internal/engine/raft/cluster`

Two of five nodes were upgraded from cb26539d, and then drained. In 2 of 7 runs, some shards of format 12 ended with only voters of cb26539d, and served nothing until one of those was upgraded.
In those runs and 3 more, shards changed their leader every 2 s. Nothing was lost.

## Cause

Placement knows nothing of formats. A leader never removes itself, but hands over, and `Successor` falls back on any running voter. So the last upgraded voter handed over to one of cb26539d.
That voter cannot serve the shard, and gives the lead back. By our reading of the code, it sometimes carries out the removal first.

## Fix

- `MayLeave` refuses to drain or remove a live, upgraded node while a node of an earlier format is in service. It names those nodes. A dead node may still be removed, because it would be replaced anyway, and the upgrade may be waiting for that.
- A leader whose replica is to be removed hands over only to a voter of its own format (`LastingSuccessor`). It goes on serving until there is one. This also covers moves for balance, and orders that a node of cb26539d has taken.

Both only decline to act, and neither applies among nodes of one version. The cost is that an upgraded node cannot be drained until the upgrade is over, and that a shard can keep a fourth voter until then.

A later tester (a model) found a further cost, in one run. Four of five founders were upgraded, and the fifth died on cb26539d. Its replicas were rebuilt, but a drain was still refused after five times `replace_after`.
`earlierInService` counts a dead node by its last report, and a founder is never forgotten. The error names that node and says to remove it. That worked at once, and then so did the drain. So the rule stays, and the changelog has the step.

## What is left

A node of cb26539d still accepts the order, and the drain then waits for another voter's upgrade. If that version wins an election meanwhile, as when the upgraded voter restarts or dies, it can remove that voter.
We read this in the code, and did not reproduce it. Upgrading any voter brings the shard back.

A rule in the planner was not built. The leader that does the harm runs the released planner, which would not have the rule. The marked test shows the plan, in place of running the old program.
