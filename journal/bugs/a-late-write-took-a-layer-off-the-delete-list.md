# A late write took a layer off the delete list

- **Bugs:** unfenced-delete-list
- **Status:** fixed
- **Tests:** `TestALeaderReliesOnlyOnAListThatItHasWritten` in `internal/collector`
- **Cost:** At most one more write of the list in an epoch.
- **Found by:** The simulation's `TestForcedStarts`, with seed 1685, after a change to its callers had moved the schedules.

## How it showed

A leader deleted a layer whose place on the list was about to expire. A later history could then have brought the layer back while that DELETE was still valid (I6).

## What caused it

The former leader had read the list, and sent a version without the layer. That write was slow. The new leader found the layer on the list already, and so wrote nothing.
The list kept its version, and the former leader's condition held when its write arrived.

## The fix

A leader writes the list before it relies on it, unless its own last write has succeeded. Each write has a new version.
