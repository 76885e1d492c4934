# An open that died left its sandbox taken

- **Status:** fixed
- **Tests:** `TestAnOpenOfASandboxMayDieAtEveryChangeToTheDisk` in `internal/agent/volume`
- **Cost:** An image's record has one more field. A restart repeats the close of each image's first volume, if that volume is gone.
- **Found by:** [The promise check](../first-promise-checks-of-0.4.md#nineteen-runs-at-once). A model then found the step.

## How it showed

An agent was killed during an open, plain or with `--from`. The repeat got `sandbox_taken` for its own first try, and the sandbox stayed taken with no volume.

## The cause

An open with a memory file records its image, and then its volume. After a kill between the two, the image's record names the hold. So the journal of holds kept that hold, and it frees only the places of those that it releases.

## The fix

The image's record also names the place that came with its hold. A new agent frees each such place that no volume has.
Closes are now counted by name too, so a repeated fork waits for that one. An open that fails records its close before it releases its hold, since a kill between those steps had the same result.

The first idea was to free the place when the journal hands the hold to the image. But if the shard is slow, the journal hands over a hold on its proof, which knows no place. A repeat could also slip in just before that close was counted.

## With a grant

A later promise check had a repeat get `not_granted` after such a kill. In the same window, the image took the grant's one hold and released it. That is reproduced, though the run's record does not show which step the kill had hit.
An image that only an unfinished open has used now leaves a grant's hold and its place to the repeat (`TestAGrantOutlivesAnOpenThatDiesAtAnyChangeToTheDisk`).
