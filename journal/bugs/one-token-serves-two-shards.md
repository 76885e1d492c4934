# One token serves two requests on two shards

- **Bugs:** token-on-two-shards
- **Status:** an assumption of the guarantees
- **Tests:** `TestATokenServesOneRequestOnEachShard` in `test`
- **Cost:** Less than a wrong answer: a caller's slip is not pointed out, and both answers are right for their requests.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A caller used one token to pin two snapshots, on two shards. Both pins succeeded, although promise 20 says that the second gets `token_mismatch`.

## What caused it

Each shard keeps its own tokens. For the second shard, this request is the same as one whose token is new. Only the first shard knows better, and the token does not say which that is.

## How it could be fixed

Every request would have to be recorded on a shard that its token chooses, or be put to all shards. A pin would then be two commits on two shards, and would fail while an unrelated shard
is down. Other promises forbid both, so no fix keeps them all. [The guarantees](../../docs/reference/guarantees.md) promise `token_mismatch` only on one shard. The SDKs never use a token twice.

A token that names its shard would need no second commit. But released programs, curl and grants make tokens at random, and a pin by name does not know its shard in advance.
Asking the other shards only when they answer in time would take silence for "unused". Neither was built.

## How it ended

The promise is for one shard, and the guarantees assume one token for each request. The test now checks that promise.
