# An older command withdraws an older agent's report of a volume at risk

- **Bugs:** older-report-withdrawn
- **Status:** fixed
- **Tests:** `TestASalvageWaitsForAnAgentThatTakesNoTicket` in `internal/hosts`
- **Cost:** After a restore or a forced start, `gc resume` may not wait for a volume of an agent that has not been upgraded, which can then lose its layers.
- **Found by:** the tester of the fix for another sender's heartbeat that withdrew a report

## How it showed

It was found by reading [the fix for the upgraded command](a-command-withdrew-an-older-agents-report.md). The test shows it, and it was not run on real processes.

## What caused it

An agent of an earlier version names no sender, and withdraws its report by leaving it out of a heartbeat. So does any other heartbeat of its holder that could be that agent's.

## What was tried, and what is left

The heartbeats of the older command are the same, byte for byte, as those of an older agent that has no problem. Those of another agent with the same holder look like the first one's after an upgrade.
So the nodes cannot tell them from a real withdrawal. They could let no heartbeat end such a report. Every recovery with an older agent would then need `--abandon-volumes`, which gives up all reports, the true ones too.
That was not built. Upgrading the agent ends the bug.

## How it was fixed

Deletion no longer depends on what heartbeats report. It waits for [tickets](../tickets.md#one-roll-call), and an agent that takes none has a placeholder, which no heartbeat ends.
