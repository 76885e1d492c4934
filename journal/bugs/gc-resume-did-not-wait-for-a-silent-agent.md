# gc resume did not wait for a silent agent

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestDeletionWaitsForAnAgentThatIsSilentThroughARestore`, `TestAVolumeStaysAtRiskWhenItsAgentRestarts`, `TestAnotherAgentsHeartbeatsWithdrawNoReport` in `internal/agent`
- **Cost:** Shard 0 has one more row for each agent, which earlier versions ignore, and heartbeats have new fields. After a recovery, `gc resume` takes about one heartbeat longer, and waits for a dead agent until it is fenced, unless it is given `--abandon-volumes`.
- **Found by:** the engineer who made `gc resume` wait for volumes at risk, as a limit of that fix

## How it showed

An agent was frozen from before a restore until after `gc resume --restored`. Its volume read a layer that was younger than the backup. The command did not wait, so nothing kept that layer.

## What caused it

Only a report of a risk held deletion back, so silence counted as safety. So did the first heartbeats of an agent that had returned, and had not yet checked its holds.
The catalog could not tell whom to wait for either, since a recovery ends all watches, to keep the fence agent from turning hosts off.

## How it was fixed

An agent says in its heartbeats that it is one, and shard 0 keeps that in a row which only a fence ends. Backups have those rows.

Once all shards have recovered, `gc resume` has shard 0 begin a *roll call*, whose random number goes out in the replies to heartbeats. An agent then asks the catalog about all its holds, and sends the number back with the result.
Deletion resumes only when every agent that is not fenced has answered and has no volume at risk. The error names the others. Another recovery or another leader begins another roll call.

`gc resume --unclean-stop` calls no roll, because with it the operator says that no commit was lost.

## Limits

The catalog cannot wait for [an agent that it does not know](gc-resume-cannot-wait-for-an-agent-that-it-does-not-know.md). Nor does it wait for `attach` or a program on an SDK, which still need their five minutes.
