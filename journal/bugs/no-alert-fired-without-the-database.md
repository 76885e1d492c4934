# No alert fired for nodes that started without PostgreSQL

- **Status:** fixed
- **Tests:** `TestANodeThatKnowsNoShardReportsThatItLeadsNone` in `internal/server/status`
- **Cost:** None.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

The nodes restarted while PostgreSQL was down. After 90 s with no service, Prometheus had no alert firing or pending.

## What caused it

A node learns the number of shards from the database. Until then it exported `tidemark_shard_leading` for none.

## How it was fixed

It always exports that for shard 0, which every repository has.
