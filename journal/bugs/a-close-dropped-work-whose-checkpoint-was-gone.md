# A schedule skipped, and a close dropped, work whose checkpoint was gone

- **Status:** fixed
- **Tests:** `TestWorkWhoseCheckpointIsGoneCountsAsUnsaved` and `TestAScheduleReliesOnlyOnACheckpointThatLasts` in `internal/agent`
- **Cost:** A plain volume that has saved work takes one read of the catalog at its close, and at each idle turn of its schedule. While the catalog is down, only `--discard` closes it.
- **Found by:** A model that tested cb26539d.

## How it showed

A volume with a schedule took a checkpoint with `--ttl`, as for a fork. That expired. The schedule saved nothing, and `close` succeeded without `--discard`.

## What caused it

"Saved" meant only that the overlay was empty.

## How it was fixed

The volume records which checkpoint its work depends on. A close confirms that it exists, and a schedule also that it has no expiry. A volume that never changed needs no confirmation, and neither does a sandbox's writer, because a head stays.

We considered letting a close go on when the catalog is silent and the checkpoint had no lifetime. A rule or a user may have deleted it all the same, so that loses work. A close does accept a checkpoint that has yet to expire, since its caller asked for that lifetime. [Receipts](../receipts.md) has the design.
