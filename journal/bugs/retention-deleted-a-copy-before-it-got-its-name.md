# Retention deleted a copy before it got its name

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestRetentionSparesACopyUntilItsSquashHasEnded` in `test`
- **Cost:** If a squash is killed, its copy outlasts its expiry or rule until the original has no name, or the squash's hold is released. A dry run counts it all the same. Retention needs shard 0 to delete such a copy.
- **Found by:** A tester of the core.

## How it showed

A named snapshot had expired, or its rule had newer ones. Its `squash` failed with code 3, eight times out of eight. Nothing was lost.

## What caused it

A copy has its original's age and expiry, so it is due from the start. It gets the names only once the node has read it, and retention was quicker.

## How it was fixed

Retention spares a copy while its original has a name, and its head has a hold from before it was published. `squash` now keeps the hold of its upload until it has replaced the original, through `SquashOptions.WhileHeld`.
Later holds, such as those of VMs, do not count.

## Limits

An earlier version's `squash` releases that hold at once, and can still fail in this way. A `prune` at that moment deletes the copy too, since it was asked to.
