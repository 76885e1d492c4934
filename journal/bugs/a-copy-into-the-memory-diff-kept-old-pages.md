# A copy into the memory diff kept old pages

**Found by** a model that tested the agent at cb26539d.

**How it showed.** `cp` of a sparse file into `memory.diff` succeeded. The checkpoint had the old bytes in 1,023 of 1,024 pages.

**Cause.** Emptying that file succeeded and did nothing, which is right only for a Firecracker's diff.

**Fix.** Only a Firecracker may empty it. While the agent has one write a snapshot, anybody may, since a jail can hide the process.
Zeroing the file for the others would be a guess too. It would corrupt a real diff that is copied there, or that a hidden Firecracker writes.

**Cost.** Others must write it in place. So must a Firecracker that the agent cannot see, when it is saved by hand.

**Test.** `TestOnlyAFirecrackerMayEmptyAMemoryDiff` in `internal/agent`.
