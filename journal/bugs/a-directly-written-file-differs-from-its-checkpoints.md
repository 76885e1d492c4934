# A directly written file differs from its checkpoints

- **Bugs:** direct-file-differs
- **Status:** open
- **Tests:** `TestAnAcceptedCheckpointHasWhatADirectlyWrittenFileReads` in `internal/agent`
- **Cost:** Lost data, after a kill without resends. The caller has accepted a loss, but cannot see it by reading the file.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

One page of a file was written with `O_DIRECT`, and checkpointed. Later, with `--no-resend`, the server was killed during the writeback of a mapping. The file read right, and `--accept-loss` succeeded.
After `msync`, `close` and an ordinary checkpoint, the file still read right, but the snapshot had up to 3,072 wrong pages. Without the direct write it had none.

## What caused it

[The rescue](accepting-a-loss-destroyed-cached-stores.md) leaves such a file alone, for as long as its volume is open. So its cache and its volume go on differing, and nothing says so.

## How it could be fixed

The rescue could still compare the pages, and refuse if one differs, with the advice to copy the file. That needs a way out for a VM whose cache has only a stale page, and `TestAcceptingALossLeavesADirectlyWrittenFileAlone` would change. This has not been tried.
