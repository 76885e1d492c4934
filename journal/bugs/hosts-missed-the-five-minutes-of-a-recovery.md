# Hosts missed the five minutes of a recovery, and their layers were deleted

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAMissedCheckOfTheHoldsIsMadeUpFor` in `volume`, `TestHeartbeatsAreFrequentWhateverTheCatalogAllows` in `internal/agent/life`, `TestAHoldAsksAgainSoonIfItsShardWasDown` in `client`
- **Cost:** An agent asks about each hold just after it starts, and every few seconds after a check that had no answer. It sends a heartbeat at least every 30 s. While a shard is down, the Go SDK renews its holds there every 20 s instead of every four minutes.
- **Found by:** a tester of the operator's tools

## How it showed

After a forced start or a restore, the operator waited five minutes, saw no report, and resumed deletion. A running volume or an attached disk then lost its layers. Each of these was enough:

- The agent was restarted during the five minutes.
- The nodes stalled for some seconds just when the agent checked its holds.
- `hosts.suspect_after` was an hour.
- The shard had no leader just when `attach` renewed its hold.

## What caused it

The five minutes rested on one check in every four, and nothing made up for one that was missed. A new server began its four minutes afresh, and a check with no answer counted as done.
The agent's report travels with its heartbeats, whose interval is a sixth of `suspect_after`.

## How it was fixed

A volume's hold is checked as soon as its shard answers, after a start and after a check with no answer (`chain.checkSoon`). The SDK repeats a renewal that the shard has not confirmed.
The interval of an agent's heartbeats has a bound that leaves time for the report.

## Limits

[The roll call](gc-resume-did-not-wait-for-a-silent-agent.md), which was added at the same time, also protects the agents that the catalog knows.
Any other holder that cannot reach the shard from its check until the end of the five minutes still does nothing, so the runbooks have the operator wait until a minute after an outage.
