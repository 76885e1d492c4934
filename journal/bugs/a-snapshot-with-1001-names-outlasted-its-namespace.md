# A snapshot with 1,001 names outlasted its namespace

- **Status:** fixed
- **Tests:** `TestDeletingANamespaceTakesASnapshotWithPagesOfNames` in `test`
- **Cost:** An undeletion brings back only the first 1,000 names.
- **Found by:** A model that tested cb26539d.

## How it showed

Each run of `namespace delete` left the snapshot, and said that it had changed meanwhile.

## What caused it

The deletion read one page of names, and one deletion removes at most 1,000.

## How it was fixed

It reads all names, and checks that all are the namespace's. Each request then removes up to 1,000 of those beyond the first 1,000, and the last deletes the snapshot. If one of those requests is cut short, the snapshot has indeed changed, and is listed as left. The next run goes on from there.
