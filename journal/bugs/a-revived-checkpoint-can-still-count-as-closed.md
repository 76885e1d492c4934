# A revived checkpoint of an open volume can still count as closed

- **Bugs:** revived-before-report
- **Status:** fixed
- **Tests:** `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** Lost data: after a forced start, an unfenced stale host can displace the last checkpoint of an open volume.
- **Found by:** the tester of the fix for [a volume that was open as another writer](a-revived-checkpoints-volume-was-open-as-another-writer.md)

## How it showed

A volume's checkpoint was squashed. The volume went on as another writer, as when its agent is upgraded, and its next checkpoint was deleted. A forced start lost the copy, and the original came back.
On real processes, 2 of 15 runs of 20 volumes each still lost one checkpoint after the earlier fix. In the run that was examined, the listing called the volume closed, and `prune --keep-last 1` deleted the checkpoint for a stale host's.

## What caused it

That is not established. The test loses the checkpoint if no shard has reported its moves between the volume's last checkpoint and the forced start, and keeps it otherwise.
The real runs waited five seconds there, so they may have another cause.

## What was tried, and what is left

The earlier fix searches for the volume only if no shard knows that the first writer has closed. Three more changes were tried, and none was kept.

- The search was also made for an unnamed writer that is abroad and is said to have closed. The test still failed, because the writer's row is closing on the snapshot's own shard.
- A revival also marked the row of a closed, unnamed writer as abroad. The test still failed, for the same reason.
- It also ended the closing. The test then passed, but only because the row was deleted while it had a snapshot, which other code does not expect.

A sound fix probably makes that last change once the snapshot counts in the row again. It would still have to be shown to end the loss on real processes.

## How it was closed

Retention no longer asks whether a writer has closed: [only a descendant displaces](../descent.md) a volume's checkpoint.
A caller that names no writer makes pushes, which later pushes displace.
