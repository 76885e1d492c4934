# Repeating an attach did not mend the previous version's note of a Firecracker

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestRepeatingAnAttachCompletesTheNoteOfAnEarlierVersion` in `internal/agent`
- **Cost:** None.

## How it showed

A schedule without `--firecracker` failed for a VM that cb26539d had attached, even after the attach was repeated.

## Cause

The old note has neither the process nor its socket, and a repeat left the note as it was.

## Fix

The repeat fills those in. Until then the agent does not know the socket, so the schedule must name it, as with cb26539d.
