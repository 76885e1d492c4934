# A repeated creation needed its source

- **Status:** fixed
- **Tests:** `TestASandboxesCreationIsRepeatedAfterItsSourceHasGone` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A sandbox had no checkpoint, and its source was deleted. The same `sandbox create` under a new token got `snapshot_deleted`.

## What caused it

The creation was refused before it looked at the name.

## How it was fixed

If the source is deleted or unknown, the creation succeeds for a sandbox that has no checkpoint and has that very snapshot as its head. Whoever may create the sandbox may read it, so this reveals nothing.

## What is left

A fork does not record its source sandbox. Once that is deleted, only a repeat with the same token succeeds.
