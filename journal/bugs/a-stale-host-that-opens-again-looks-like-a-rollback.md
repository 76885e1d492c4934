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

All of it. One fix was built: a volume that is opened from a snapshot counted as having begun when that was published, and so displaced nothing later.
That kept the new host's checkpoint if the stale host opened an earlier snapshot, but it failed in two ways. A stale host that opened its own late checkpoint, as one does after a restart, still displaced it.
And a sandbox that was rolled back ended with two snapshots under `--keep-last 1`, which `TestARollbackDisplacesTheCheckpointsThatItUndoes` now forbids. Volumes that are opened from one template would never have displaced each other.
Sparing the last checkpoint of a volume that is still open was not built. It would put the deletion off only until the new host closes the sandbox.

From then on, no fix is possible from the requests alone. A user who rolls a sandbox back sends the same requests, from the same host and at the same times. So does a job that builds
one image after another from a template. Those need the opposite answer: under `--keep-last 1` they must end with one snapshot, and a rule that went by descent would never
delete a sibling. Only the scheduler knows which host should be writing, and it says so by fencing the other, whose requests are then refused.
