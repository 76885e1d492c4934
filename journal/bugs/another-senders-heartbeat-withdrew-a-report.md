# Another sender's heartbeat withdrew a report of a volume at risk, and the volume was destroyed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts`
- **Cost:** `Heartbeat` has two new fields, and shard 0 a new table, which earlier versions ignore. Each heartbeat of a holder with a volume at risk commits. If an agent's state directory is deleted while it reports a risk, the report stands until its holder is fenced, and `gc resume` needs `--abandon-volumes`.
- **Found by:** a tester of the operator's tools

## How it showed

Two agents ran on one machine under its hostname, and so had one holder. After a restore, one of them reported a volume at risk. `gc resume` returned within seconds all the same, and the volume could never be saved again.
The same happened with one agent that was stopped while `tidemark heartbeat` ran, as the guide for hosts advises.

## What caused it

Shard 0 [stored one bit](gc-resume-forgot-a-volume-at-risk.md) for each holder, and took any heartbeat without the problem for its withdrawal. That included a heartbeat of the same agent that arrived late.

## How it was fixed

An agent names itself in its heartbeats with a random number from its state directory, and numbers them by the time since the boot.
Shard 0 keeps each sender's last report, and only a later heartbeat of that sender ends it.
The roll call [tells senders apart](another-senders-heartbeat-excused-a-silent-agent.md) too.

## Limits

It takes an upgraded agent and an upgraded leader of shard 0. A report with no sender [outlasts only the heartbeats of an upgraded command or SDK](a-command-withdrew-an-older-agents-report.md).
An agent that is taken back to an earlier version cannot withdraw the report that it has made, until it is upgraded again. Two agents on one machine count as one sender if one's state directory is a copy of the other's.
