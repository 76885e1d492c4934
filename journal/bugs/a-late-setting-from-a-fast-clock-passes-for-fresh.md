# A late setting from a fast clock passed for a fresh one

- **Bugs:** fast-late-setting
- **Status:** fixed
- **Tests:** `TestALateSettingFromAFastClockUndoesNothing` and `TestAFastClockBlocksNoCorrection` in `internal/tenancy/retention`
- **Cost:** After a change from a fast clock, an older SDK is refused until its own clock has caught up, which takes at most five minutes. The command line is not.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A caller's clock is 30 s fast. Its request for a rule is held up, and ten seconds later it removes the rule. The first request arrives 30 s late, and sets the rule again.

## What caused it

[A fast clock must not block a correction](a-late-setting-undid-a-later-one.md), so a date that was more than 4 s ahead refused no token that the node found fresh. A token that is as late as its clock is fast looks fresh too.

## How it was fixed

The exception is deleted. A correction now says for itself that it is new, with `ignore_date` in `BeginChange`, and is ordered by the serial that the shard gives it.
`TestAFastClockBlocksNoCorrection` now begins its correction in that way, and also makes it from a clock that is half an hour slow.

## Review

A second engineer compared that test with the old one. It refuses the same three late requests. It no longer demands that a correction which was not begun gets through at once, since that is the very request that a late one looks like.
