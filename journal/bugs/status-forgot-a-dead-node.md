# With PostgreSQL, status forgot a dead node when the database crashed

- **Bugs:** K12
- **Status:** fixed
- **Tests:** `TestStatusRemembersADeadNodeThroughACrashOfPostgres` in `test`
- **Cost:** None.

## How it showed

A node died, the database crashed, and `status` then said that all is well.

## What caused it

The list of lost nodes was an unlogged table, which a crash empties.

## How it was fixed

The table is logged, and an existing one is altered at the next start. A renewal of leases that changes it does not wait for a standby.
