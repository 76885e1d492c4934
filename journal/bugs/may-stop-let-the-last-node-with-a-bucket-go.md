# `node may-stop` lets the last node go that can use the bucket, and every shard stops

- **Bugs:** may-stop-ignores-the-store
- **Status:** fixed
- **Tests:** `TestTheLastNodeThatCanUseTheBucketMayNotStop` in `internal/cli`
- **Cost:** None.
- **Found by:** A tester (a model).

## How it showed

A rolling restart brought in a mistyped secret for the bucket. `node may-stop` allowed all three steps, and after the last every push and restore timed out.

## What caused it

A node's status did not say whether it could use the buckets.

## How it was fixed

The status has `lacks_store`, and the command spares a shard's last node that has the store. The list of problems could not serve, since it is empty for a node's first 5 s.

## What is left

`/readyz` still counts such a node as ready, since it can relay. A node of cb26539d always counts as able.

## Review

A tester (a model) found that the only node which could open the newest root key might still stop. `lacks_store` now comes from the check that makes a node unfit to lead.
`TestTheLastNodeThatCanOpenTheNewestRootKeyMayNotStop` in `test` shows it. That check also counts a revoked credential. With one node of three revoked, only that one may stop.
