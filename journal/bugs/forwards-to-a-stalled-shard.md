# A shard that cannot write its head stops some saves of all the others

- **Bugs:** forwards-to-a-stalled-shard
- **Status:** fixed
- **Tests:** `TestAShardThatCannotWriteItsHeadStopsNoOtherShardsSaves` in `test`
- **Cost:** While writes of heads take over 2 s, new layers are spread less evenly.
- **Found by:** A model that tried to reproduce [the spread of an overload](a-flood-of-one-shard-reaches-the-others.md).

## How it showed

Twelve nodes had six shards. The store left the writes of one shard's head unanswered, and 12,000 callers pinned and saved on that shard. Saves on the other shards' popular parents then timed out, with the stuck shard's error.

## What caused it

Shards forward new roots and popular parents' children to any shard that reports itself well and no busier. This one's node was fit, since the store answered all else, and its backlog counts only the waits for a commit.
A forward is recorded under its token, so a retry cannot go elsewhere.

## How it was fixed

A shard reports itself unwell once the writes of its head have failed or hung for 2 s. In the same run, no probe of another shard then failed.

Going by `Owner.Outage` alone would have been simpler. But that begins only after two attempts have timed out.

## What is left

A request that was forwarded in the first few seconds still waits for the stuck shard, as for one that has died.

## Review

CI showed that the fix ended all forwards during an outage under `wait_for_store = "never"`: `TestResumesByNameGoOnWhileTheBucketIsDown` and `TestShardsAgreeAgainAfterLostCommits` failed.
Such a shard still adds layers, so it takes forwards again. With that setting, a save can therefore still go to the one shard that cannot write its head, and its publish then waits.
