# A fork's head could not be copied

**Found by** a model that reviewed [the same fix for `restore`](a-forks-head-could-not-be-restored.md).

**How it showed.** A sandbox had no checkpoint yet, and its source was deleted. `restore` gave its files, but `copy` answered `snapshot_deleted`.

**Cause.** The command pinned the head by its snapshot's ID.

**Fix.** `files.Copy` takes a sandbox. If the head's snapshot has gone, it pins the sandbox's base, and the copy has the sandbox's namespace.

**Cost.** Such a copy lacks the source's labels.

**Test.** `TestASandboxIsCopiedAfterItsSourceIsDeleted` in `test`.
