# An agent that was upgraded again never answered the roll call

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestDeletionWaitsForAnAgentThatIsSilentThroughARestore`, `TestAVolumeStaysAtRiskWhenItsAgentRestarts`, `TestAnotherAgentsHeartbeatsWithdrawNoReport` in `internal/agent`
- **Cost:** The agent's state directory has one more file, `sender`.
- **Found by:** the tester of the fix that made each of a holder's agents answer the roll call

## How it showed

An agent had gone back to the previous version, and the catalog was then restored. `gc resume` said to bring that agent back upgraded. When that was done, it went on waiting for "1 of its 2 agents".
Only `--abandon-volumes` or a fence of the running host could end that. The same happened if `life.json` had been damaged. Nothing was lost.

## What caused it

[The roll call waits for every sender](another-senders-heartbeat-excused-a-silent-agent.md) that a holder has had. The agent kept its sender in `life.json`, which the previous version rewrites without it when it registers again. So the agent became a new sender.

## How it was fixed

The sender has a file of its own, which is written once, and which earlier versions do not touch. No released version had it in `life.json`.

The test and the tester's script failed without the fix, and pass with it.
