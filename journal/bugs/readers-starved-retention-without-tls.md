# Readers starved retention in a cluster without TLS

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestReadersDoNotStarveARuleWithoutTLS` in `test`
- **Cost:** Without TLS too, a reader of a snapshot that is being deleted in favour of another now waits for that, [for as long as with TLS](readers-starved-retention-on-a-slow-store.md).
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A test that kept listing a namespace waited a minute for a rule to delete. The log said that the deletion was too slow, although it had taken well under a second. The new test failed without the fix.

## What caused it

The readers' patience is set beside the queues for callers, which only a cluster with credentials has. Without them it was zero, so any listing ended every attempt that it met.

## How it was fixed

Every node sets the patience. Only the simulation has none, since nothing may block there.
