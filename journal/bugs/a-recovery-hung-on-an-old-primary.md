# `recover --config` hung on an old primary

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestARecoveryPassesAnOldPrimaryThatStillRuns` in `internal/engine/postgres`
- **Cost:** A recovery commits two temporary tables, and fails after 30 s if no primary can commit.

## How it showed

After a failover by the guide, the old primary had lost its standbys, still ran, and was first in the URL. The nodes had left it. A later `recover --config` waited without a word, in a commit that no standby acknowledged, in both of two runs.

## Cause

Only a running node probed for the primary that can commit. A recovery took the first that was no standby, and also asked that one which shards were lost.

## Fix

Before it reads or writes, a recovery commits on the primary, and goes to another if that fails or takes 3 s. That is the nodes' rule. Their probe needs the schema, which a lost database lacks, so this one makes a temporary table and drops it.

## Limits

- A role that may make no temporary table takes the first primary, as before.
- `salvage --database` writes nothing, and so has [another fix](a-salvage-read-an-old-primary.md).
