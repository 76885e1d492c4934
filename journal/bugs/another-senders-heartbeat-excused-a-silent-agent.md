# Another sender's heartbeat excused a silent agent from the roll call

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts`
- **Cost:** An agent never answers while it runs an earlier version again, or once its state directory has been deleted. Until its holder is fenced, as after the next boot, `gc resume` needs `--abandon-volumes` after a recovery.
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

## Review of the changed test

Somebody who did not write the fix has read it. It is right to drop that assertion, since the catalog cannot tell such a heartbeat from that of a command, and the agent that sends it has checked nothing.
Its place is taken by the opposite demand for the same heartbeat. The other assertions are the same, except that they now leave out the holder's ID, which the third test checks.
The dropped assertion also meant that going back could not hold up `gc resume` for good. **After the fix it could, even once the agent was upgraded again.** That is [fixed too](an-agent-that-was-upgraded-again-never-answered-the-roll-call.md).

On real processes, `gc resume` returned after a restore when the agent had been killed, restarted or upgraded. After a reboot it waited about two minutes, until the agent had fenced its earlier holder.

## Limits

A holder's first 64 agents are listed. Two agents on one machine count as one if one's state directory is a copy of the other's.
An agent that could not write its state directory when it was first upgraded is listed twice, and so counts as one whose directory was deleted.
