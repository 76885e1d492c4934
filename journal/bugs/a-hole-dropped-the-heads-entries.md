# A hole in the log destroyed entries that were shipped before it

- **Status:** fixed
- **Tests:** `TestAHoleKeepsWhatWasShippedBeforeIt` in `internal/shipper`
- **Cost:** One more object for each hole.
- **Found by:** A model that tested cb26539d.

## How it showed

The bucket was down while the disks were nearly full, so the log began anew. `backup list` said that any time would do. A salvage to before the outage lost 4 of 8 snapshots that were confirmed by then, in 2 of 2 runs.

## The cause

A lineage's last entries are only in its head, and the next lineage's head replaced that.

## The fix

The old head is saved with the new lineage's first base, so no head can name that base without it. The copy is marked as lying before a hole, and a replay that reaches its end does not count as whole. `backup list` names the end of each hole.

## Other options, and limits

- Cutting a last segment would keep the entries too, but needs a step of its own before the base.
- The leader that saves the head may be deposed by one with no hole. So a salvage also looks for later segments.
- A full bucket saves no such head, since its logs give up their past anyway.
