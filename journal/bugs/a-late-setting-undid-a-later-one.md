# A late setting undid a later one

- **Bugs:** R3, R17
- **Status:** fixed
- **Tests:** `TestALateSettingUndoesNoLaterOne`, `TestALateNameUndoesNoLaterOne` and `TestASettingThatLosesARaceIsSentAgain` in `test`, `TestNoLateSettingIsExecuted` in `internal/tenancy/retention`
- **Cost:** Each change of a setting writes two more rows, which last for a token window, and a caller that loses a race or has a slow clock gets `token_expired`, which the SDKs hide for up to 5 s.

## How it showed

A `retention set`, `snapshot expire` or `name set` timed out. The user set something else, which succeeded. The first request then arrived, and a protected snapshot was deleted.

## What caused it

Nothing ordered two tokens for one setting, and a caller cannot withdraw a request.

## How it was fixed

Each name, expiry, rule and quota remembers the time in the token of its last change, even of one that changed nothing, and refuses an older token (`internal/catalog/setting.go`).
There is no tolerance, because a correction can come within a second. The node's clock plays no part, so a caller whose clock is fast is protected too.
A `SetName` with `expected` is no exception, since the correction may leave the name where it was.

Requests that merely race are refused too. So an SDK sends its request again with a new token, if the refusal came within a second. One that was delayed for longer stays refused.

The audit's rule `nothing else fails` demanded that every move of a name be executed, however late. It now allows `token_expired`, and the new rule
`only an overtaken move expires` checks both that each such refusal is true and that no overtaken move succeeds.

## What is left

Requests from two machines are ordered only as well as their clocks. A late request from a clock that is ahead can undo a correction that another machine made within that lead.
A version number would need no clock, but callers of the plain API and older SDKs would send none.
