# `backup list` hid the hole of a lost segment

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestBackupListShowsTheHoleOfALostSegment` in `test`

- **Cost:** `backup list` reads the segments that name the others: about one in 256 under a steady leader.

## How it showed

One segment of a log was removed from the bucket. `fsck` noticed, and the leader took a new base. `backup list` still said that any time would do, but a salvage to a time before that base gave back 10 of 43 snapshots. The salvage did warn before it asked.

## Cause

Only a new lineage counted as the end of a hole. The base that mends a lost segment stays in its lineage.

## Fix

The command follows each lineage's chain of segments back to its oldest base, and compares their names with the listing. A segment counts as lost only if a read says so. Its hole ends at the next base, or now if there is none.
A segment that is listed and damaged shows only if it is one of those that are read. Reading all would cost as much as a salvage, and `fsck` does that.
