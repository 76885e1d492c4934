# One token serves two requests on two shards

- **Bugs:** token-on-two-shards
- **Status:** open; no fix keeps the other promises
- **Tests:** `TestATokenServesOneRequestOnEachShard` and `TestATokenThatHasPinnedOnOneShardIsRefusedOnAnother` in `test`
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

## A second look, and an attempt

The argument from speed proves nothing, since a fix may be slow. That from a shard that is down does. Let shard A be down, and let B get a pin with a token that it has not seen.
In one history A has granted that token, and in another nobody has. If A could grant it while all other shards were down, nothing that B can ask tells the two apart. B must grant in the second (promise 37), and refuse in the first (promise 20).

That leaves out the bucket, which both can reach. A conditional PUT for each token would keep both promises. But it is 8,000 PUTs a second, and each pin would wait for the store, which [misses the 50 ms](../the-cost-of-closing-the-losses.md) that is promised too. It was not built.

[A claim on shard 0](../../lab/alternatives/token-claims/README.md) was built, for pins. The second pin got `token_mismatch`. But `TestOtherShardsGoOnWithoutShardZero` failed, and `TestANameIsPinnedWithoutShardZero` hung: no VM can start while one shard is down. Choosing the shard by the token only spreads that outage. It is worse than the bug, so it was not kept.

The promise that a retry gets the same result is not at stake. A pin's shard follows from the ID in it, so every retry reaches the same one.

So no fix is left that keeps the protocol and the formats. The second shard must learn of the first one's token from that shard, from the bucket or from the request. The first breaks promise 37, the second is a new stored object, and the third is a new kind of token.
