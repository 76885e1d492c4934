# One bare pin made a restart wait for a dead node

- **Status:** fixed
- **Tests:** `TestANewLeaderClearsTheFlagForOthers` in `internal/shard`, `TestARestartBesideADeadNodeServesAfterABarePin` in `test`
- **Cost:** That of [the fix for lost holds](an-answered-hold-was-lost-without-a-ticket.md).

## How it showed

A model that tested cb26539d made one pin with no ticket, and released it. It then killed one node of three, and restarted another. The shard answered nothing for the 75 s of the test. After a durable pin, it served in 7 s.

## The cause

The pin set the flag for others for a week, and so did an upgrade. Under that flag a cold start needs every voter (G2), because the absent one may have the only copy of a hold that nobody can restore.

## The fix

No such hold exists any more, so nothing sets the flag by default. Each new leader clears one that it finds. That counts only once it is shipped, and with it all that an earlier leader has granted.
