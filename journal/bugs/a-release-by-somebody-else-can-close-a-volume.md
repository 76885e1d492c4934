# A release by somebody else can close a volume

- **Bugs:** foreign-release-closes
- **Status:** fixed
- **Tests:** `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** Loss: if somebody releases an open volume's hold, and an unfenced stale host then opens the sandbox, `--keep-last` can delete the volume's checkpoint.
- **Found by:** the author of the fix for an operator's release

## How it showed

First in a test. Somebody other than its agent releases an open volume's hold, and a stale host then opens the sandbox again. The volume's checkpoint is displaced in these cases:

1. The release does not set `by_operator`, or the volume has named no writer, and the agent has not yet taken another hold.
2. The agent takes no other hold for ten minutes, as when it is stopped or cut off.
3. The volume's last checkpoint is squashed or deleted, the ten minutes are over, and the volume has made no other. By reading, the same goes for its earlier checkpoints on other shards.
4. The hold's shard is led by an earlier version, which ignores `by_operator`. A tester saw this with real nodes.
5. The volume's last checkpoint is from before the upgrade, and is deleted. Nothing then says that its writer has named itself, so it is the first case.

## What caused it

A volume is known to be open only by its hold. In the third case the agent has one again, but a pin finds its writer only through the layer's snapshot, and other shards have been told that the writer has ended.

## What was tried, and what is left

[Ten minutes of grace](an-operators-release-closed-a-volume-at-once.md) cover `tidemark release` with a running agent.

No fix is possible for the first case, since the requests are those of a close and a rollback. In the second, they are those of an operator who cleans up after a dead agent. A longer grace would only move the limit.

Two changes in the catalog were tried, and neither was kept:

- **A grace without end.** After an operator's release, a writer that has named itself counted as open for a hundred years. The test's second and third cases then passed.
  But all four cases of `TestAVolumeStaysOpenUntilItsAgentCanReplaceAHoldThatWasTakenAway` failed: after the cleanup of a dead agent, no later opening from another snapshot ever displaces its checkpoint.
  That is a trade of space for safety which could still be made. It was left because it withdraws a documented behaviour, and needs that test to be weakened and the change reviewed.
- **The same for writers that have not named themselves,** for the fifth case. That case still failed, and so did `TestAScriptsOwnReleaseIsAClose`.

[Doubting releases until a resume](a-release-can-outlive-the-checkpoint-that-allowed-it.md) does not help here, since no later event ends the doubt.

Not tried, for the third: the writer's row could outlast its hold, with an index from its last layer, and a pin could tell all shards that it is open again.
That is a new kind of report, which would have to be ordered with those of moves and endings.

## How it was closed

Retention no longer asks whether a writer has closed: [only a descendant displaces](../descent.md) a volume's checkpoint.
A caller that names no writer makes pushes, which later pushes displace.
