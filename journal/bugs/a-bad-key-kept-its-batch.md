# One bad key kept its whole batch

- **Status:** fixed
- **Tests:** `TestAKeyThatFailsItsWholeDeleteRequestKeepsNoOtherLayer` in `test`, `TestTheSweepWorksOffABacklogBesideABadKey` in `internal/collector`
- **Cost:** 14 more requests to find one bad key among 128.
- **Found by:** A model that tested cb26539d.

## How it showed

The store answered 500 to each DELETE request that had one key. The 39 unrelated layers of its batch stayed.

## What caused it

The retries always sent the same page of the queue.

## How it was fixed

A retry that fails as a whole is repeated in halves. There is a pause after each failure, so an outage gets no more requests a second than before. The key that is left shows as [a stalled job](a-job-that-kept-failing-was-silent.md).
