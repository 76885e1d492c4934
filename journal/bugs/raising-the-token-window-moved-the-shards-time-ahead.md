# Raising the window of tokens moved a shard's time ahead

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestScripts` in `internal/catalog`, with the script `window`
- **Cost:** A shard's state and `JoinShard` have one more field.
- **Found by:** A tester of the core.

## How it showed

`collector.token_window` was raised from one hour to a day. After a name or an expiry had been changed, a change that skipped `BeginChange` was refused with `token_expired` for almost a day, and not for five minutes.

## What caused it

A shard took its horizon plus the window for a time that has certainly passed. The horizon was made with the old window and never goes back, so that time was 23 hours ahead.
The same sum bounded expiries, the dates of tokens and snapshots, and which objects a recovery reads, so for that long it guarded none of them from a wrong clock.

## How it was fixed

The shard stores how far its horizon trails that time. After the window is raised, the horizon stands still and this distance grows, at the pace at which the horizon would have moved. Every user of the sum now asks `State.Reached`.
The test and the tester's script failed without the fix, and pass with it.

## Limits

An earlier version has not stored the distance, so an upgraded leader [guesses it](raising-the-token-window-with-an-upgrade-moved-time-ahead.md). While the horizon stands still, deleted layers that still count against a quota go on counting.
