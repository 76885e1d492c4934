# `tidemark heartbeat` withdrew an older agent's report of a volume at risk, and the volume was destroyed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts`
- **Cost:** None.
- **Found by:** the tester of the fix for another sender's heartbeat that withdrew a report

## How it showed

The nodes had been upgraded, and an agent had not. After a restore, it reported a volume at risk. It was then stopped, and the upgraded `tidemark heartbeat` ran meanwhile, as the guide for hosts advises.
`gc resume` returned at once, and the volume could never be saved again.

## What caused it

[The earlier fix](another-senders-heartbeat-withdrew-a-report.md) let any heartbeat end a report that has no sender. An older agent names none, and an older leader of shard 0 stores none.

## How it was fixed

The command and the Go SDK name themselves but do not count their heartbeats, while an agent that names itself always counts them. Such a heartbeat now withdraws nothing.

## Limits

[The older command, or another agent, can still withdraw it.](an-older-command-withdraws-an-older-agents-report.md)
