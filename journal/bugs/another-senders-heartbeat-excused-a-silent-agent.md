# Another sender's heartbeat excused a silent agent from the roll call

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARollCallWaitsForASilentAgentThatSharesItsHolder`, `TestARollCallWaitsForAnAgentWhileACommandSendsItsHeartbeats`, `TestARollCallNamesTheHolderThatItWaitsFor` in `internal/hosts`
- **Cost:** An agent that has gone back to an earlier version, or whose state directory has been deleted, never answers. Until its holder is fenced, as after the next boot, `gc resume` needs `--abandon-volumes` after a recovery.
- **Found by:** the tester of the fix that made `gc resume` wait for silent agents

## How it showed

An agent that the backup knew was frozen through a restore. `gc resume --restored` did not wait for it, and its volume then gave I/O errors.
It took either a second agent with the same name on that machine, or `tidemark heartbeat` for its holder, which the guide for hosts advises while an agent is stopped.

The refusal also named only hosts. If a host had got a new holder since the backup, the operator was told to bring back or fence a host that was running.

## What caused it

[The roll call](gc-resume-did-not-wait-for-a-silent-agent.md) knew holders, and not their agents. So one agent answered for both, and a heartbeat that was not an agent's was taken for an agent that had gone back to an earlier version.

## How it was fixed

A holder's row lists the senders that have said that they are agents, and each must answer. Only a fence ends the row. The refusal names the holder, unless another of its agents has answered.

`TestARollCallWaitsForEveryAgentThatIsNotFenced` demanded that a heartbeat with no sender ends the wait. That was the bug, so the second test above demands the opposite.

## Limits

A holder's first 64 agents are listed. Two agents on one machine count as one if one's state directory is a copy of the other's.
