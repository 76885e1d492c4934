# A late setting undid a later one

- **Bugs:** R3, R17
- **Status:** fixed
- **Tests:** `TestALateSettingUndoesNoLaterOne`, `TestALateNameUndoesNoLaterOne` and `TestASettingThatLosesARaceIsSentAgain` in `test`, `TestNoLateSettingIsExecuted`, `TestNoClockLetsABegunChangeUndoALaterOne`, `TestAnOldTokenThatIsBegunLateUndoesNothing` and `TestASlowNodeExecutesNoLateSetting` in `internal/tenancy/retention`, `TestSDKsCorrectSettingsFromAFastClock` in `test/sdk`
- **Cost:** An SDK's change of a setting takes one more call and commit (the new `BeginChange`), and writes six more rows, which last for a token window. A caller that loses a race gets `token_expired`, which the SDKs hide for up to 5 s.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A `retention set`, `snapshot expire` or `name set` timed out. The user set something else, which succeeded. The first request then arrived, and a protected snapshot was deleted.

## What caused it

Nothing ordered two tokens for one setting, and a caller cannot withdraw a request.

## How it was fixed

The SDKs and the command line first give their token to `BeginChange`, and the shard gives it a serial. Each name, expiry, rule and quota remembers the serial of its last change,
even of one that changed nothing, and refuses a lower one (`internal/catalog/setting.go`). No clock has a part in that. The serial is kept under the token, and is not sent
with the request, so a caller that repeats a token keeps its place, and the requests themselves are as older nodes know them. A `SetName` with `expected` is no exception,
since the correction may leave the name where it was.

Each setting also remembers the latest date of its tokens, and refuses an older one. That is all that can order callers which do not begin their changes. It also
stops an old token whose first try never reached a node, and which is begun only when it is repeated.

Requests that merely race are refused too, and so are those whose clock is behind the last caller's. So an SDK sends its request again with a new token, and with
`ignore_date`, if the refusal came within a second. One that was delayed for longer stays refused.

The first fix had only the dates. Two machines were then ordered only as well as their clocks, and a slow caller was locked out.

The audit's rule `nothing else fails` demanded that every move of a name be executed, however late. It now allows `token_expired`, and the new rule
`only an overtaken move expires` checks both that each such refusal is true and that no overtaken move succeeds.

[A caller that does not begin its change](a-late-setting-that-was-not-begun-has-only-its-date.md) is a bug of its own.

## Limits

A caller that brings its own token to an SDK is refused if its clock is behind the last caller's, because that token may be old. It can leave the token to the SDK.
Until an upgraded node has first led a shard, it orders changes by their dates, and records no serials. No older node can lead it after that.

## Review

A second engineer found that a mistaken rule from a clock that was four minutes fast kept every correction out for four minutes, and fixed that.
The change to the audit is right: no system can both execute every late move and keep it from undoing a later one, and the new rule also forbids the success that the old one allowed.
Callers that race through a failover of more than a second can get a final `token_expired`, which is true, and leaves the setting as if theirs had come first.

A third engineer read `BeginChange` for late and repeated calls, lost rows, other tenants and rows that stay, and found no fault in it. The simulation and the promise check did not call it, and now do, with clocks that differ.
