# A restarted agent reports no problems for some seconds

- **Bugs:** restarted-agent-reports-no-problems
- **Status:** fixed
- **Found by:** A tester (a model). Another reproduced it.
- **Tests:** `TestStatusNamesAHostAtRiskThroughItsAgentsRestart` in `internal/agent`

## How it showed

After a salvage, `status` named a host that had a volume at risk. Its agent was restarted, and `status` left it out for 3 to 10 s. `gc resume` asks the agents itself, and still waited.

## Cause

A heartbeat's list of problems replaces the last one. A new agent sends its first heartbeats before it has checked its volumes, and an empty list means that it has no problem.

## Options

| Option | Why not |
|---|---|
| Hold heartbeats back until the check | The check can hang on a disk, and the host would then be fenced. |
| Report a problem while starting | Every restart of a sound agent would fail `status`. |
| Have a heartbeat say "not checked yet", or keep the last list on the disk | Either is the fix, and needs a new field or a new stored file. |

## The fix

The server keeps its last list in one block of a file, which it overwrites in place. The next one adds that list to its own until it has asked the catalog about its volumes' holds.
The field would have left the list in shard 0's memory, where a change of leader loses it. If the first round of questions times out, the old list goes before the new one is whole.
