# Releases waited behind refused pins, and abandoned ones kept an overload going

- **Bugs:** E6, E16
- **Status:** fixed
- **Tests:** `TestRefusedPinsHoldUpNoRelease` in `client`; `TestAbandonedReleasesDoNotOutlastAnOverload` in `test`, which `make hardship` runs
- **Cost:** Releases whose callers have given up are sent one at a time for each shard, so a backlog of them takes longer to clear.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A host at its limit on holds, with 512 pins waiting, sent no release in 15 s. And after 100 hosts had given up on 500 releases each, a shard that was short of CPU served nobody for a minute.

## What caused it

A pin that is refused as `overloaded` keeps its place in its lane, and releases used the same lane. Releases whose callers had given up were all repeated at once.

## How it was fixed

Releases have a lane of their own, and abandoned releases a second one of width one. They do not share the lane of abandoned pins, where each refused pin pauses for up to 2 s.

## Review
A second engineer read the retry loop for a release that waits behind a call which needs it, and found none. No other loads were staged.
