# A rule that keeps many snapshots never deleted

- **Bugs:** rule-request-too-large
- **Status:** fixed
- **Tests:** `TestARuleThatKeepsManySnapshotsOfManySandboxesDeletesTheRest` in `internal/tenancy/retention`
- **Cost:** A rule that keeps more than 125 deletes in smaller batches, of 16 at the least.
- **Found by:** a tester of the core, by reading

## How it showed

With `--keep-last 1000 --per-label sandbox` and a due snapshot in each of 60 sandboxes, a pass made a `DeleteDue` of 1.2 MiB. A node refuses more than 1 MiB, so every pass
failed at the same batch, unless the shard was on the node that applied the rule.

## What caused it

A batch had up to 128 snapshots, and named for each all that are kept in its place. `CheckKept` likewise names all that each kept snapshot displaces.

## How it was fixed

Both calls now have batches so small that they name at most 16,000 other snapshots. That also bounds the `ConfirmSuccessors` which a deletion sends.
