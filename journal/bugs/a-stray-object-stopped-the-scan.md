# One stray object stopped its shard's scan

- **Status:** fixed
- **Tests:** `TestAStrayObjectThatCannotBeReadDoesNotStopTheScan` in `test`, `TestTheScanWorksOffABacklogBesideABadObject` in `internal/collector`
- **Cost:** A stale listing together with a failed HEAD can make `fsck` count a stray object that is gone.
- **Found by:** A model that tested cb26539d.

## How it showed

The store answered 500 to each HEAD of a late upload. Other stray objects stayed, `fsck` timed out, and `status` was silent.

## What caused it

The scan gave up its page at the first error, and then began that page again.

## How it was fixed

If the store answers other requests, the scan believes the listing. The HEAD only spared it objects that were just deleted; the rows alone say whether an object is an orphan (I13). A page's objects are asked about side by side, each with its own time limit.

Passing over the object after ten tries was not built. The object would stay, and would need a report of its own.
