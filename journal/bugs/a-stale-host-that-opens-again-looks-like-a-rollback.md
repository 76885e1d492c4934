# A stale host that opens its sandbox again looks like a rollback

- **Bugs:** stale-host-opens-again
- **Status:** open
- **Tests:** `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** Loss: `--keep-last` deletes the new host's checkpoint, unless the old host was fenced.

## How it showed

A sandbox moves, and its new host confirms a checkpoint. The old host, which nobody has fenced, then opens the sandbox again from an earlier snapshot, or starts another `push`.
Its next snapshot displaces the new host's.

An agent of the previous version can look like that without being told to open anything. It does if a restore has lost its hold and it checkpoints before it
has pinned its base again, or if its whole chain is gone and it uploads that anew.

## What caused it

A writer that begins after a snapshot was published counts as newer than that snapshot.

## What is left

All of it. Two fixes were built, and neither was kept.

In the first, a volume that is opened from a snapshot counted as having begun when that was published, and so displaced nothing later.
That kept the new host's checkpoint if the stale host opened an earlier snapshot, but it failed in two ways. A stale host that opened its own late checkpoint, as one does after a restart, still displaced it.
And a sandbox that was rolled back ended with two snapshots under `--keep-last 1`, which `TestARollbackDisplacesTheCheckpointsThatItUndoes` now forbids. Volumes that are opened from one template would never have displaced each other.

In the second, a checkpoint counted as published only when its writer released it, unless somebody had pinned it first, as a host does that takes a sandbox over. A new table remembered which checkpoints were still open.
That kept the new host's checkpoint if its volume was open when the stale host began, also after it was closed. An orderly rollback, and a move to the last checkpoint, still ended with one snapshot. But:

- The checkpoint was still deleted if the new host had closed the volume before, if a fork had pinned the checkpoint, or if the stale host opened the sandbox once more after the close.
- A single sandbox ended with two snapshots if it was resumed from an earlier checkpoint while its old volume was still held. That is so after a host has died before it could report its last checkpoint.
- `TestRetentionWithWritersThatOverlapAndPublishLate` failed, because a snapshot that was due stayed.

No fix can both keep the new host's checkpoint and leave a single sandbox with one snapshot. Host B publishes X on top of P, and then host A opens an earlier snapshot, and publishes Y.

- **B has closed its volume before.** Either A is stale, and X must stay, or a user has rolled the sandbox back, and X must go. The requests and their times are the same. So are those of a job that builds one image after another from a template.
- **B still holds X.** Either A is stale, and B is the rightful host, or B has died or is cut off, and the scheduler has resumed the sandbox on A from the last checkpoint that it had heard of. Holds do not expire, so again the requests are the same.
  A heartbeat from B does not settle it. A host that was only cut off sends one too, and so does one that has closed the volume, and whose release is late.
- **B publishes again after A began.** That checkpoint stays already.

Only the scheduler knows which host should be writing, and it says so by fencing the other, whose requests are then refused.
What remains is to change the promise. If a second snapshot may stay after a host has died, the second fix narrows the loss, and needs its own field so that `older_than` is not affected.
If a rollback had to say that it is one, the loss would end, but every push, and every volume that is opened from a template, would have to say so too, or `--keep-last` would keep them all.
