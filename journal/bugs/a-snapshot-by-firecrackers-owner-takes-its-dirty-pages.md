# A snapshot by a Firecracker's owner took pages from the next checkpoint

- **Bugs:** foreign-snapshot
- **Status:** fixed
- **Tests:** `TestAFirecrackerThatWasSnapshottedElsewhereIsSavedWhole`, `TestAFirecrackerWhoseDiffLacksAPageIsRefused`, `TestAFirecrackerIsNotPausedToWaitForTheStore`, `TestAFirecrackerIsNotKeptPausedByAPageThatNoDiffHas` in `internal/agent`
- **Cost:** Every checkpoint of a Firecracker that has booted or has used a balloon is a full snapshot, which pauses it for longer; for one that was loaded, the agent copies all that it has written since, and compares that during the pause.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

Between two checkpoints, the stand-in for Firecracker wrote a snapshot outside the volume. The second checkpoint was confirmed, and lacked the pages that had gone into that snapshot.

## What caused it

Every snapshot clears Firecracker's one record of dirty pages. The agent sees neither the call nor its files, and Firecracker's API has no count of snapshots. So a diff that lacks those pages looks like the diff of a guest that never wrote them.

## How it was fixed

The agent no longer relies on that record. A VM that was loaded maps its memory privately, so its page tables show every page that it has written since. The agent copies those pages while the VM runs, pauses it, copies those that are new, and has the diff laid on top. It then compares them with the volume, and refuses the checkpoint if one differs.

Any other VM gets a full snapshot. That reads all memory, and a first attempt left the VM paused for as long as the store was away. So the agent now fetches the mapped memory before the pause.

This has replaced the notes that said to which volume a process's last snapshot had gone.

## Limits

It was run only against the stand-in, whose guest uses a real private mapping. The layout of the mappings was read from Firecracker's source.
If the cache cannot keep all of the memory, or a page-fault handler reads it for the VM, a full snapshot may still wait for the store during the pause.
If a balloon first takes memory between the copy and the pause, that one checkpoint is refused, and the next is full.

## Review

A second engineer compared the fix with how Firecracker's source maps, discards and dumps memory, and found no wrong checkpoint.
But a VM can get its own copy of a page without dirtying it, as when KVM resolves a fault in the background. If that came just before the pause, the comparison needed the page from the store, and a test showed the VM paused for as long as the store was away.
The second copy has fixed that.
