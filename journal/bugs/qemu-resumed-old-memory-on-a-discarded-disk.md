# QEMU resumed old memory on a disk that had been discarded

- **Bugs:** A14
- **Status:** fixed
- **Tests:** `TestQEMUIsNotResumedAgainAfterAnyChange`, `TestAFirecrackerIsNotLoadedOnAVolumeThatHasChanged`, `TestAHiddenProcessCannotLoadTheStateOfAVolumeThatHasChanged` in `internal/agent`, `TestUnsavedBytesIncludeHolesTruncationsAndRemovals` in `volume`
- **Cost:** A Firecracker cannot be loaded after any change to its volume, even a new log, and a process that is hidden from the agent cannot then read `state`.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A resumed guest zeroed half of its disk, and its QEMU died. The agent let another QEMU resume the old memory on that disk.

## What caused it

The agent asked whether the volume had unsaved bytes, which counts no hole, truncation or removal.

## How it was fixed

It asks whether any generation of the overlay has a change.

A Firecracker loads a snapshot without asking the agent, so the agent refuses one of its opens instead: that of the state, or else that of a writable drive after it has mapped the memory and before its processors have started. It knows a Firecracker by the name of its process or of its API's thread. Other programs can still read `state`, unless they are hidden from the agent and so could be one.

## Limits

The refusal was run against a stand-in that opens files in the order of Firecracker's source. It cannot apply to a volume that was opened with `--memory ""`, which declares that it has no VM's memory.

## Review

A second engineer read the check, and found no change that it misses. `volume list` still showed no unsaved bytes for such a volume, so it now counts the bytes that were zeroed, cut off or removed.

Another compared the refusal with Firecracker's source. A second load from a state of another name got past it if a read-only drive or a log in the volume was opened first, which is fixed.
