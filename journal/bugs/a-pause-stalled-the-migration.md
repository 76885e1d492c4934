# A paused collector kept an upgraded cluster's names from being copied

- **Status:** fixed
- **Tests:** `TestAPausedShardsLinkDelaysNoOtherStepOfAMigration` in `internal/shard`
- **Cost:** None.
- **Found by:** A model that reviewed [the migration's pass over links' holds](an-upgrade-before-a-restore-was-resumed-kept-layers.md). No release had it.

## How it showed

A cluster of 1eaaa134 had a link and a name. It crashed, was resumed, and was upgraded with its collector paused.
Twelve seconds later shard 0's node was killed, and the name did not resolve, in 2 of 2 runs. It did without the pause, and after the fix.

## The cause

The pass waits while a link's shard is paused. It was the last step in the table, but the task began it as soon as the reserves were cleared, and took no other step meanwhile.
One of those steps has the names copied.

## The fix

The pass begins only when the migration has reached its last step.

## A wrong guess

The step that notes old agents was held up too, which looked like a way to lose data. But a salvage also reads their old table.
