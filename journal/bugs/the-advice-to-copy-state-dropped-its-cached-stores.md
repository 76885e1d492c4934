# The advice to copy `state` dropped its cached stores

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAcceptingALossNeitherDropsNorIgnoresStoresToAnUncachedFile` in `internal/agent`
- **Cost:** None.
- **Found by:** the tester of the fix for a directly written file that differed from its checkpoints

## How it showed

With `--no-resend`, a process mapped the file `state`, and the server was killed during a writeback. `--accept-loss` was refused, with the advice to copy the file in order to keep its content. After `cp`, both the copy and the process's mapping lacked 768 pages.

## What caused it

The kernel caches `state` and the memory diff only for mappings. It drops those pages whenever a process opens the file, and reads bypass them. The advice was right only for other files.

## How it was fixed

For those two files, the error and the guide now say not to open or copy them, and that the process which maps one can store its pages again. The test follows that advice, and finds every store in the snapshot.
