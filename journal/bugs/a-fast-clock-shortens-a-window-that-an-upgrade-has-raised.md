# A fast clock shortens a window that an upgrade has raised

- **Bugs:** guessed-window
- **Status:** fixed
- **Tests:** `TestAFastClockShortensNoWindowThatAnUpgradeHasRaised` in `internal/catalog`
- **Cost:** A retry gets `token_expired` too soon, though never within the old window. Nothing is executed twice.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

`token_window` was raised from 10 minutes to an hour in the restart that upgraded a leader, whose clock was 50 minutes fast. A retry after 15 minutes got `token_expired`, which breaks promise 21.

## What caused it

An earlier version has not stored its window, so the leader [guesses it](raising-the-token-window-with-an-upgrade-moved-time-ahead.md), and only the clocks show one of under an hour.

## What was tried, and what is left

We made the leader assume that only the horizon itself has passed. That needs no clock, but it puts the shard's time a whole window back at every such upgrade.
`TestAForwardedRequestThatIsTooOldForALinkExpires` then failed: a leader with a slow clock refused good tokens as from the future. That takes one wrong clock and no change of the window, so it is the worse bug, and the change was dropped.

## How it ended

The guess is gone. A step of the migration stores that only the horizon has passed, so the horizon stands still for one whole window. That is the change which was dropped above.
It now applies only to rows that really are of an earlier format, and those are upgraded with the cluster stopped, after which the shard's time lags in any case.
