# A deadline hid why a call had failed

- **Status:** fixed
- **Found by:** A model, when `TestPruneStopsAtASnapshotThatCannotBeRead` failed in 2 of about 60 runs on busy cores.
- **Tests:** `TestATryThatMeetsTheDeadlineHidesNoEarlierCause` in `client/route`
- **Cost:** None.

**How it showed.** `prune` gives up after 20 s if the last try said that a layer cannot be read. Now and then it waited for another 80 s.

**Cause.** A node is told the caller's deadline. If that came during a try, the node's "deadline exceeded" could arrive before the caller's timer had fired, and replaced the earlier error with its cause.
With a deadline of 450 ms, that happened in 4 of 60 calls.

**Fix.** A try that fails at the deadline keeps the error of the try before it, as one that the caller cuts short already did. It then happened in none of 60.
