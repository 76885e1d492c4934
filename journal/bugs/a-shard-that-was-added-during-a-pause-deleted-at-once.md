# A shard that was added during a pause, or by a restore, deleted at once

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAShardThatIsAddedDuringAPauseIsPaused` and `TestAShardThatARestoreAddsIsPaused` in `test`
- **Cost:** `JoinShard` has two new fields.
- **Found by:** a tester of the operator's tools

## How it showed

After `gc pause`, or in a restore, `shards` was raised. The new shards showed as `running`, and deleted their garbage, although both promise that nothing is deleted until `gc resume`.

## What caused it

A pause is a part of each shard's state, and a shard that joined copied the fences from shard 0, but no pause.

## How it was fixed

A shard that joins takes over an operator's pause and a restore's from shard 0, in the commit that makes it ready. It takes over no alarm, because that is about shard 0's own rows.

## Limits

`gc pause` pauses the shards that existed when it began. If `shards` is being raised at that very moment, check `gc status`.
