# A writer from an undone history could replace a sandbox's head

- **Bugs:** sequence-of-undone-history
- **Status:** fixed
- **Tests:** `TestAWriterFromAnUndoneHistoryCannotReplaceTheHead` in `internal/catalog/mend`
- **Cost:** Such a sandbox needs a takeover.

## How it showed

A salvage lost checkpoint 1, a new writer saved another checkpoint 1, and the salvage was undone. The writer's generation and sequence both fitted, so its next checkpoint would have displaced the one that had just come back.

## The fix

If a writer is from a later cluster and has another head, the place stays taken, but under a generation that nobody has. The salvage reports it.
