# A rescued page could land on a hole

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestSavingLostStoresUndoesNoZeroing` and `TestALossCanBeAcceptedWhileAFileIsWritten` in `internal/agent`, and `TestASpanSetMissesExactlyWhatWasNotAdded` in `internal/agent/volumefs`
- **Cost:** After a kill without resends, `accept_loss` reads a file's cached pages a second time if it has saved any. While it runs, the server keeps a list of the ranges that are changed.
- **Found by:** the author of the fix for a zeroing that was undone, by reading

## How it showed

With `--no-resend`, the server was killed during a writeback. While the loss was being accepted, one thread punched a hole over the whole file, and another kept starting writebacks. The punch succeeded, but the file still had some of its old pages.

## What caused it

The rescue had the kernel write lost stores again, by making their pages dirty. [A zeroing stopped it](accepting-a-loss-undid-a-zeroing.md), but only once the server had the request. A page that had been made dirty just before could be written back after the hole was made, and before the kernel dropped it. The server cannot tell that from a process's own store.

## How it was fixed

The child process now only reads the cached pages, and sends them to the server. The server compares them with the volume, and writes what differs itself, under the lock that keeps out other changes. It leaves out each byte that a write, a hole or a truncation has changed since the comparison began, because the cache gets that change too. So a zeroing no longer stops a rescue, and the notes that permitted one are gone.

A sync before the comparison completes the changes that the server has made and the kernel has not. A sync after it brings in those that only the cache had, which then do not count as differences. The loss is accepted only after a comparison that has found none.

A second engineer ran four processes that wrote, stored, zeroed and truncated while losses were accepted, also with further kills of the server. Each snapshot had what its file read. Lost stores stayed lost only in runs with a truncation, at which the kernel drops all of a file's cached pages.

`TestSavingLostStoresUndoesNoZeroing` was cut from eight rounds to four soon after it was written, only to save time. Somebody else ran the shorter test three times on the code from before the fix. It failed each time, twice with old pages in the hole, and once because the rescue was refused.
