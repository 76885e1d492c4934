# A volume that kept moving escaped the search

- **Bugs:** moves-during-search
- **Status:** fixed
- **Tests:** `TestAVolumeThatKeepsMovingWhileItIsLookedForStaysOpen` and `TestAVolumeThatKeepsMovingWhileItIsSearchedForStaysOpen` in `internal/tenancy/retention`
- **Cost:** A write with each move between shards; a search takes up to five rounds, and is left to the next listing if the host closes a volume in each; a writer that no shard remembers costs four more rounds, once.
- **Found by:** the author of the fix for a release that was taken for a close, who noted it as a limit

## How it showed

Only in a test. A volume left each shard just before a search asked there, in both of the search's rounds. It then counted as closed, and a stale host displaced the checkpoint that it had left behind.

## What caused it

The shards are asked one after another, so no fixed number of rounds proves that a volume is on none of them.

## How it was fixed

[The time of a holder's last close](a-volume-can-close-before-it-is-searched-for.md) on a shard also grows when a volume leaves that shard. A search concludes that there is no volume only if no shard's time has changed around a whole round.
Otherwise the checkpoint counts as open, and the next listing asks again.

Shards of the previous version give no such time, so with them the two rounds are all that there is.
