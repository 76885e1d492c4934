# One forced merge kept every volume from being saved

- **Bugs:** V12
- **Status:** fixed
- **Tests:** `TestTheForcedMergeOfADamagedChainStopsNoOtherCheckpoint` in `internal/agent`
- **Cost:** An open, a checkpoint or a merge fails after 5 s of wrong bytes from the store, where it used to wait, and a forced merge of more than 1 GiB waits for other merges.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A full chain had a corrupt layer. After one try at its checkpoint, no other volume of the host could be saved.

## What caused it

The forced merge took all the memory that checkpoints share, outlived its caller, and waited for the right bytes for hours.

## How it was fixed

A merge of more than 1 GiB always takes its memory from the merges' pool. Work that holds shared memory reads under `cache.GivingUpOnWrongBytes`, so a corrupt layer fails it. Guests' reads still wait.

## Limits

Each pool serves its callers in order, so a large checkpoint still delays other checkpoints, and a long merge other merges.

## Review

A second engineer read where the limit of 5 s applies. It does not reach guests' reads, does not start in an outage, and marks nothing as damaged. No new test was run.
