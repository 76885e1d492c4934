# A directly written file differs from its checkpoints

- **Bugs:** direct-file-differs
- **Status:** fixed
- **Tests:** `TestAnAcceptedCheckpointHasWhatADirectlyWrittenFileReads`, `TestAcceptingALossLeavesADirectlyWrittenFileAlone` and `TestAcceptingALossNeitherDropsNorIgnoresStoresToAnUncachedFile` in `internal/agent`
- **Cost:** After a kill without resends, `accept_loss` is refused while a cached page of such a file differs from the volume, or if the file cannot be reached through the mount.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

One page of a file was written with `O_DIRECT`, and checkpointed. Later, with `--no-resend`, the server was killed during the writeback of a mapping. The file read right, and `--accept-loss` succeeded.
After `msync`, `close` and an ordinary checkpoint, the file still read right, but the snapshot had up to 3,072 wrong pages. Without the direct write it had none.

## What caused it

[The rescue](accepting-a-loss-destroyed-cached-stores.md) left such a file alone, for as long as its volume was open. So its cache and its volume went on differing, and nothing said so.

## How it was fixed

The rescue now compares every file, and no loss is accepted until a whole comparison has found no difference. In a file that is also changed past the cache, a page that differs may be the older one, so neither copy is touched, and the call is refused.
The error gives both ways out: to copy the file and remove it, or to drop its cached pages. A VM that writes its disk directly and has lost nothing is not refused, because [the comparison](a-rescued-page-could-land-on-a-hole.md) leaves out what is being written.

`state` and the memory diff had the same fault. Opening or mapping one of them drops its cached pages, so the server opens it as a cached file for the process that reads those.

`TestAcceptingALossLeavesADirectlyWrittenFileAlone` had demanded the wrong checkpoint. It now demands the refusal, still checks that neither copy has changed, and then follows the error's advice.

A second engineer checked that test, which is stricter than before. It keeps the fault, both comparisons and the snapshot of what the volume had. It adds that both kinds of checkpoint are refused, and that the mapping and the snapshot agree in the end.
