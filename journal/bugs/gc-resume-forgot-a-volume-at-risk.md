# gc resume forgot a volume at risk, and the volume was destroyed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts`
- **Cost:** The row of a watched holder has a new optional field, and a heartbeat commits when it changes. If a host dies with a volume at risk, `gc resume` waits until it is fenced, unless it is given `--abandon-volumes`.
- **Found by:** the reviewer of the fix for volumes whose ancestor was lost

## How it showed

After a restore, `gc resume` was waiting for a volume at risk. Then the leader of shard 0 was killed, or the agent was restarted, or it was frozen for longer than `suspect_after`.
Each time the command stopped waiting, the volume's layers were deleted, and it could never be saved again.

## What caused it

Not knowing counted as "no risk". The report was only in the leader's memory, and was dropped when its agent fell silent. An agent that had just started sent heartbeats before it had asked about its holds.

## How it was fixed

Shard 0 stores the report, and only a heartbeat without it, a fence or another recovery ends it. The agent keeps a file while it reports a risk.
A server that finds that file repeats the report from its first heartbeat, until the catalog has answered about every chain.
