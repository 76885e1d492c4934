# `salvage --database` read an old primary

- **Status:** fixed
- **Found by:** A model, by reading. Another reproduced it.
- **Tests:** `TestReadingTheShardsTakesNoOldPrimary` and `TestAReaderChoosesTheServerThatLacksNothing` in `internal/engine/postgres`
- **Cost:** It connects to every host of the URL, and waits 5 s for each silent one. Beside two primaries, the operator must name one.

## How it showed

After a failover a snapshot was confirmed, and the bucket's `tidemark/` was rolled back. The old primary, which was first in the nodes' URL, had been started again. The salvage read that one, and the snapshot was gone, although the new primary had it.
With the old primary off, nothing was lost.

## Cause

`ReadShards` took the first host that answered. That could also be a standby that lagged.

## Options

| Option | What became of it |
|---|---|
| Commit a probe, as `recover` does | A salvage writes nothing to the old database, and must work on one that has lost its standbys. |
| Take each shard's latest position | An old primary can go on to later terms in commits that nobody acknowledges. |
| Take the highest timeline | A standby that was promoted by mistake has it. |
| **Ask all, and refuse if they leave a doubt** | Chosen. |

## Fix

It reads the only primary, or with none a standby, if no other server has a later term or index in any shard. Otherwise it refuses, and names the servers.
A host that cannot be asked is still passed over, since it may be gone for good. The question before the salvage now names it.
