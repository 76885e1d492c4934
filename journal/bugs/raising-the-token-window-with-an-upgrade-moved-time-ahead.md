# Raising the window of tokens with an upgrade moved a shard's time ahead

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestScripts` in `internal/catalog`, with the last three cases of the script `window`
- **Cost:** If an earlier version ran with a `token_window` of over an hour, expiries after the upgrade are late by the excess, until the shard has had callers for one window.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

`collector.token_window` was raised from an hour to a day in the restart that upgraded the node. The shard then took a time 23 hours ahead for certainly past,
with all the effects of [the first bug](raising-the-token-window-moved-the-shards-time-ahead.md). The reference only warned against that.

## What caused it

An earlier version has not stored how far its horizon trails, and the present window stood in for that.

## How it was fixed

A leader that finds no such distance now guesses one that errs on the early side (`State.GuessTrail`). It takes the shortest of the present window, the earlier versions' default of an hour, and the
horizon's distance from the later of the node's clock and the store's. So does a new shard that joins under an earlier version's shard 0. Too early a time is what any downtime leaves, and it is made up in the same way.

If the old window was under an hour, only the clocks show that. The time can then be ahead by less than an hour, and only if one of them is ahead just then too. An expiry still needs several nodes' clocks to have reached it. Tokens can expire early, though, which is [an open bug](a-fast-clock-shortens-a-window-that-an-upgrade-has-raised.md).
