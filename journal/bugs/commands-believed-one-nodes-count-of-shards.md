# Commands believed one node's count of the shards

- **Status:** fixed
- **Tests:** `TestCommandsCoverTheShardsThatTheirNodeHasNotHeardOf` and `TestStatusIsNotWellIfItsNodeHasNotHeardOfEveryShard` in `test`
- **Cost:** One more call for each of those commands.
- **Found by:** A model that tested this round's fixes.

## How it showed

Nodes started while PostgreSQL was down. `status` printed empty tables and "All is well.", while no call was served.

A node was cut off while `shards` rose from 2 to 4. Through it, `fsck --sample all` checked two shards and exited with 0, although a layer of another was missing.

## What caused it

The commands counted the shards in one node's topology, which is only what that node has heard.

## How it was fixed

A node says that a shard does not exist only on the word of shard 0, whose list is exact. So `completeCount` asks for one further shard after another until it gets `not_found`. That needs no new call, and works with older nodes.

Commands that print a row for each shard ask the known ones first, so they still reach those while shard 0 is down. `status` completes the count only if it has found nothing else, and takes a count of none for trouble at once.
