# Accepting a loss destroyed cached stores

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAcceptingALossSavesTheCachedStores`, `TestARefusedCheckpointDropsNoCachedStores`, `TestAcceptingALossWritesNoPageThatTheVolumeHas` and `TestAcceptingALossLeavesADirectlyWrittenFileAlone` in `internal/agent`
- **Cost:** After a kill without resends, the checkpoint with `accept_loss` first compares the cached pages of each affected file with the volume, and is refused if it cannot reach the file through the mount. A file that is written with `O_DIRECT` takes one more note.
- **Found by:** the tester of the fix for mapped stores on old kernels

## How it showed

With `--no-resend`, the server was killed during the writeback of a mapping, and the file still read right. After a checkpoint with `--accept-loss`, up to 2,048 pages were wrong in the snapshot, in the file and in the running program's mapping.

## What caused it

[The earlier fix](a-killed-server-lost-mapped-stores-on-old-kernels.md) made the page cache agree with the volume by dropping the cached pages, which had the only copy of those stores.
A refused checkpoint dropped them too, if the mount was left only in another namespace.

## How it was fixed

The volume is now made to agree with the cache. A child process maps the file and reads each resident page. At first it made those that differed from the volume dirty again, and now [the server writes them](a-rescued-page-could-land-on-a-hole.md). The loss is accepted only once they have arrived. A checkpoint that will be refused no longer touches the cache.

The server does not map the file itself, because a page fault could hold the lock on its address space while waiting for it. `NOTIFY_RETRIEVE` stops at the first page that is not cached, and its answer would race with writes. Making all resident pages dirty could exceed the volume's budget, and lose them for good.

A file that also changes past the cache is left as it is, because there a page that differs may be the older one. That is `state`, the memory diff, and any file that has been written with `O_DIRECT`. Their cached stores are neither dropped nor saved, and [the call is refused](a-directly-written-file-differs-from-its-checkpoints.md) while they differ. For `O_DIRECT` that danger follows from how the kernel invalidates pages; a test that raced such writes did not provoke it. A page that the kernel evicts before the loss is accepted is gone.
