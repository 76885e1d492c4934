# QEMU resumed old memory on a disk that had been discarded

- **Bugs:** A14
- **Status:** fixed
- **Tests:** `TestQEMUIsNotResumedAgainAfterAnyChange` in `internal/agent`, `TestUnsavedBytesIncludeHolesTruncationsAndRemovals` in `volume`
- **Cost:** None.

## How it showed

A resumed guest zeroed half of its disk, and its QEMU died. The agent let another QEMU resume the old memory on that disk.

## What caused it

The agent asked whether the volume had unsaved bytes, which counts no hole, truncation or removal.

## How it was fixed

It asks whether any generation of the overlay has a change.

## What is left

Nothing refuses a second load of a Firecracker on a volume that has changed, because the agent has no part in that call.

## Review

A second engineer read the check, and found no change that it misses. `volume list` still showed no unsaved bytes for such a volume, so it now counts the bytes that were zeroed, cut off or removed.
