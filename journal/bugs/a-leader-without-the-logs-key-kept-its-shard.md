# A leader without the log's key kept its shard

- **Status:** fixed
- **Tests:** `TestANodeThatCannotLearnTheLogsKeyHandsItsShardsOver` in `test`
- **Cost:** None known.
- **Found by:** A model that tested [the log's change of key](the-log-stays-under-the-first-root-key.md).

## How it showed

One node of three was down during `keys add-root`, and the bucket's keyring was then damaged. The node came back and was given a shard, on which every push timed out, although the other two had the key. In cb26539d that node could not restore the snapshots under the new key, and kept its shards too.

## What caused it

The node could not open the shard's head, so it could write no new one. It counted as unfit only if it had read a keyring with more root keys than its own, and it could read none.

## How it was fixed

A node is also unfit while it lacks a root key that it was asked for, and its last read of the bucket's keyring has failed. It then hands its shards over, after the usual 8 s.

The first condition alone would not do: a key that is lost for good would leave every node unfit for ever.
