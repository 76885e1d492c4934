# With PostgreSQL, status forgot a dead node when the database crashed

- **Bugs:** K12
- **Status:** fixed
- **Tests:** `TestStatusRemembersADeadNodeThroughACrashOfPostgres` in `test`
- **Cost:** None.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A node died, the database crashed, and `status` then said that all is well.

## What caused it

The list of lost nodes was an unlogged table, which a crash empties.

## How it was fixed

Each node enters itself in that table while it runs, and takes itself out when it stops. The table is logged, and an existing one is altered at the next start. A renewal of leases that changes it does not wait for a standby.

## Review
A second engineer killed a node and the database at the same moment. The node had not been listed as lost yet, so `status` still said that all is well. That is why a node now enters itself, and the test has that case.
