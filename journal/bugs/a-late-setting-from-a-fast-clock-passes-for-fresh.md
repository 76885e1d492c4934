# A late setting from a fast clock passes for a fresh one

- **Bugs:** fast-late-setting
- **Status:** open
- **Tests:** `TestALateSettingFromAFastClockUndoesNothing` in `internal/tenancy/retention`
- **Cost:** None.

## How it showed

A caller's clock is 30 s fast. Its request for a rule is held up, and ten seconds later it removes the rule. The first request arrives 30 s late, and sets the rule again.

## What caused it

[A fast clock must not block a correction](a-late-setting-undid-a-later-one.md), so a time that is more than 4 s ahead refuses no token that the node finds fresh. A token that is as late as its clock is fast, to within a second, looks fresh too. Tokens do not name their callers, so the node cannot tell the two apart.

## What is left

The exception stays, because the bug that it ended was likelier: a fast clock's mistake could not be corrected for up to five minutes, and that needed no late request.
Refusing the first fresh token and accepting the next would make this rarer, but two late requests would still pass. That was not built. A full fix needs requests to name their callers, which is a change of protocol.
