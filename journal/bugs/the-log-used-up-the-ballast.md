# The log used up the ballast

**Found by** a model that reviewed [the trash that never empties early](a-push-that-could-not-fit-emptied-the-trash.md). **This bug is open.**

**How it showed.** A bucket was full, with 1 MiB of ballast where the default is 64. Nine callers pinned, set names and had deletions refused. About 4,500 such calls were answered, and the rest got `unavailable`.
After a short load, `rm --now` took 18 s. After 150 s of load, it still failed a minute later. No data was lost.

**Cause.** This is from reading. Every entry of the log may take ballast, and not only a deletion's. The wait for each further piece doubles, and the last goes after 68 minutes.
The log can give up its past only behind a base, and a base takes no ballast.

**Fix.** None was tried. A shard could refuse all but deletions, releases and fences once half of the ballast has gone. Raising the bucket's quota should end it, which was not tried either.

**Test.** `TestTheLogLeavesBallastForADeletion` in `internal/store`, which is expected to fail. It shows only that the store keeps nothing back, so a fix above the store needs another test.
