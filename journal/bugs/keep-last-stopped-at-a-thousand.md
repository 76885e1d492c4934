# Keep-last stopped once one snapshot displaced over 1,000

- **Status:** fixed
- **Tests:** `TestKeepLastDeletesOverAThousandThatOneSnapshotDisplaces` in `test`, `TestARuleWorksOffABacklogBesideADamagedSnapshot` in `internal/tenancy/retention`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A VM had 1,002 checkpoints when its namespace got keep-last 1. Nothing was ever deleted.

## What caused it

`CheckKept` read the list of displaced snapshots with the parser for successors, which allows 1,000. A round has up to 8,192.

## How it was fixed

Only the size of a request limits that list. Sending it in pieces was not built, since the successor's layers would be read once for each.
