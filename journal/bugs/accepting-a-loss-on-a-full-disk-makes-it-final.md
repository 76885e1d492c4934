# Accepting a loss on a full disk makes it final

- **Bugs:** accept-on-full-disk
- **Status:** fixed
- **Tests:** `TestALossCanBeAcceptedOnceAFullDiskHasRoom` in `internal/agent`
- **Cost:** None.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

With `--no-resend`, the server was killed during a writeback. The state disk was full at the first `--accept-loss`, which was refused with the advice to try again. With room, the next was refused too: the file "has lost what was stored".

## What caused it

The rescue's own writebacks failed, and the server recorded that as it does any lost page. No file with that note is rescued, although its cache was no worse than before.

## How it was fixed

The rescue causes no writebacks any more. [The server writes the pages to the volume itself](a-rescued-page-could-land-on-a-hole.md), so a full disk only fails the call, and the next one compares the file again.

A process's own new store that cannot be written back is still a final loss, as on any kernel.

The test's disk used to have 256 MiB. Each try at losing a writeback takes 64 MiB, so on a busy machine the disk could fill before the test meant it to. It is now large, and shrinks when it is to be full.

A second engineer checked that change, and found the test as strict. It still proves that the disk is full before the first call, and demands a snapshot of every store from the second. It still fails at the release before the fix.
