# A horizon that caught up forgot fresh deletions

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestScripts` in `internal/catalog`, with the script `window`
- **Cost:** None.
- **Found by:** The tester of [the fix for a raised window](raising-the-token-window-moved-the-shards-time-ahead.md).

## How it showed

After `collector.token_window` was lowered to 40 s, a deleted snapshot gave `not_found` and not `snapshot_deleted` after as little as 3 s. The test shows the same after downtime, with the usual window.

## What caused it

A tombstone was due once the horizon had moved on by a window. A horizon that lags catches up in one jump, which took all the tombstones that were made meanwhile.

## How it was fixed

A tombstone is due no sooner than a window after the node's clock, as far as the callers' or the store's agrees with that. One wrong clock therefore cannot keep it for long.
The test and the tester's script failed without the fix, and pass with it.
