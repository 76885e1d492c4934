# `prune` trusted one machine's clock, and an age could overflow

- **Bugs:** R18, R11
- **Status:** fixed
- **Tests:** `TestPruneGoesByTheTimeOfTheWholeCluster`, `TestPruneOutvotesAFastSystemClock` (with the tag `hardship`) and `TestPruneWithTheLongestAgeDeletesNothing` in `test`
- **Cost:** `prune` needs upgraded nodes and the clocks of two of them, and `--older-than` is late after an outage, as a rule is.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

`prune --older-than 1d` deleted snapshots that were seconds old, on a node's machine whose clock had jumped. So did `--older-than` with Go's longest duration.

## What caused it

`prune` took the earlier of its own clock and that of whichever node answered, and those can be one clock. Rounding the longest duration up to milliseconds overflowed.

## How it was fixed

`GetNamespace` can tell the time that a rule uses: one that two nodes' clocks and shard 0's horizon have all reached. `prune` goes by that, and says so if it lags.
The command line refuses ages above 200 years, and the Go SDK rounds without adding.

## Review

A second engineer read the paths of one node, of a node that is too old and of the longest age in days, and found nothing.
