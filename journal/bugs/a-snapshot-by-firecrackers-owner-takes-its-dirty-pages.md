# A snapshot by a Firecracker's owner takes pages from the next checkpoint

- **Bugs:** foreign-snapshot
- **Status:** open
- **Tests:** `TestAFirecrackerThatWasSnapshottedElsewhereIsSavedWhole` in `internal/agent`
- **Cost:** A wrong answer: the checkpoint has old bytes in those pages. It takes a call that the guide forbids.

## How it showed

Between two checkpoints, the stand-in for Firecracker wrote a snapshot outside the volume. The second checkpoint was confirmed, and lacked the pages that had gone into that snapshot.

## What caused it

Every snapshot clears Firecracker's one record of dirty pages. The agent sees neither the call nor its files, and Firecracker's API has no count of snapshots. So a diff that lacks those pages looks like the diff of a guest that never wrote them.

## What is left

Taking a full snapshot every time was built, and passes the test. But Firecracker then reads all of its memory while it is paused, and the pages that it has never touched come from the store. With the store away, the VM stayed paused until the store came back. That would stop every resumed VM that is checkpointed in an outage, which is worse than this bug.

A smaller fix has not been tried. For a VM that was loaded, the page tables show all the pages that it has written, as they do for QEMU, and those could be compared with the volume. That does not help a VM that booted, and needs a real Firecracker to test.
