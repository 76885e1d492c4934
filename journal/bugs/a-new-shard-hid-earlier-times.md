# `backup list` hid the times before a shard was added

- **Status:** fixed
- **Tests:** `TestAddingAShardHidesNoEarlierTime` in `test`
- **Cost:** `backup list` lists each whole log, and reads part of shard 0's oldest base.
- **Found by:** A model that tested cb26539d.

## How it showed

After `shards` was raised, the list began when the newest shard was added, although a salvage to an earlier time worked.

## The cause

It took the latest first base of all shards. A salvage needs none for a shard that is younger than the chosen time.

## The fix

A shard is left out if shard 0's oldest base does not know it, and its log still has its very first base.

## Other options, and limits

- The second condition alone would leave out the shards of an upgraded cluster, whose logs are younger than their rows.
- A time between a shard's joining and its first base is listed, and a salvage refuses it before it changes anything.
