# A failed hole left the page cache wrong

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFileAndItsCheckpointAgreeAfterAFailedHole` in `internal/agent`
- **Cost:** None.
- **Found by:** a tester of the clients and connectors

## How it showed

On a full state disk, punching a hole that was not aligned to 4 KiB failed with `ENOSPC`. The file still read its old bytes, but the next checkpoint had 3,584 zeros in that range.

## What caused it

A change that fails may have been made in part, as on any disk: here the hole's first edge had been zeroed. The kernel drops the cached pages under a hole only if the request succeeds.
The agent dropped them itself after a failed write, but not after a failed `fallocate`.

## How it was fixed

It now drops them after a failed `FALLOC_FL_PUNCH_HOLE` or `FALLOC_FL_ZERO_RANGE` too. The only other change to a file's bytes is a truncation, which takes effect in one step.
