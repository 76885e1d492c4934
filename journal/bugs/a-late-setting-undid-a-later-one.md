# A late setting undid a later one

- **Bugs:** R3, R17
- **Status:** fixed
- **Tests:** `TestALateSettingUndoesNoLaterOne`, `TestALateNameUndoesNoLaterOne` and `TestASettingThatLosesARaceIsSentAgain` in `test`, `TestNoLateSettingIsExecuted`, `TestAFastClockBlocksNoCorrection` and `TestASlowNodeExecutesNoLateSetting` in `internal/tenancy/retention`
- **Cost:** Each change of a setting writes two more rows, which last for a token window, and a caller that loses a race or has a slow clock gets `token_expired`, which the SDKs hide for up to 5 s.

## How it showed

A `retention set`, `snapshot expire` or `name set` timed out. The user set something else, which succeeded. The first request then arrived, and a protected snapshot was deleted.

## What caused it

Nothing ordered two tokens for one setting, and a caller cannot withdraw a request.

## How it was fixed

Each name, expiry, rule and quota remembers the time in the token of its last change, even of one that changed nothing, and refuses an older token (`internal/catalog/setting.go`).
There is no tolerance, because a correction can come within a second. The node's time does not replace the token's, so a caller whose clock is fast is protected too.
But a time that is more than 4 s ahead does not refuse a token that the node finds fresh, or a fast clock's mistake could not be corrected for five minutes.
A `SetName` with `expected` is no exception, since the correction may leave the name where it was.

Requests that merely race are refused too. So an SDK sends its request again with a new token, if the refusal came within a second. One that was delayed for longer stays refused.

The audit's rule `nothing else fails` demanded that every move of a name be executed, however late. It now allows `token_expired`, and the new rule
`only an overtaken move expires` checks both that each such refusal is true and that no overtaken move succeeds.

## What is left

Requests from two machines are ordered only as well as their clocks. A late request from a clock that is ahead can undo a correction that another machine made within that lead.
So can [one whose delay is within a second of its own clock's lead](a-late-setting-from-a-fast-clock-passes-for-fresh.md), if that is above 4 s. A caller whose clock is more than 5 s slow is refused for that long after another's change.
A version number would need no clock, but callers of the plain API and older SDKs would send none.

## Review

A second engineer found that a mistaken rule from a clock that was four minutes fast kept every correction out for four minutes, and fixed that.
The change to the audit is right: no system can both execute every late move and keep it from undoing a later one, and the new rule also forbids the success that the old one allowed.
Callers that race through a failover of more than a second can get a final `token_expired`, which is true, and leaves the setting as if theirs had come first.
