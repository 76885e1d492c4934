# A pause missed the shards that were added meanwhile

- **Status:** fixed
- **Tests:** `TestAPauseCoversTheShardsThatWereAddedWhileItWaited` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

`gc pause` waited for shard 0 during the restart that raised `shards`. It exited 0, and the new shards went on deleting.

## What caused it

The command counted the shards first, and a new shard inherits a pause only when it joins. One that joined between the count and shard 0's pause got neither.

## How it was fixed

Shard 0 returns the length of its list from the decision that pauses it, and the command pauses those that it had not counted. Joins are decided in the same order, so every shard is counted or inherits.

Pausing shard 0 first would be simpler, but then no shard could be paused while shard 0 is down.
