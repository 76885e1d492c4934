# An older SDK's late setting undid a correction

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestALateSettingThatWasNotBegunUndoesNothing` in `internal/tenancy/retention`, `TestASquashKeepsNoOlderSDKFromItsName` in `test`
- **Cost:** For five minutes after an SDK or the command line has changed a setting, a caller that skips `BeginChange` gets `token_expired` for that setting. So may a new SDK that calls an older node during an upgrade. Each change writes two more rows.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

An older SDK with a fast clock set a rule, and the request was held up. The command line removed the rule. The first request then arrived, and set it again.

## What caused it

A request that was not begun has only its date, and a fast clock makes it look later than the correction.

## How it was fixed

A token may be five minutes ahead at most. So after a change that was begun, the setting refuses every token that was not, unless its date is at least five minutes later. The error says to call `BeginChange`
or to upgrade. Whoever made the last change has a way to make another at once, so that keeps out no correction. A squash's move of a name corrects nothing, says so with `to_copy`, and keeps nobody out.
[Two changes that were both not begun](a-late-setting-that-was-not-begun-has-only-its-date.md) are still open.

## Review

A second engineer looked for callers that are now refused. The console and the agent change no setting, and the guide's `curl` example has a name of its own. A restore between `BeginChange` and the change
was staged in four ways. Three held, and the one that loses both beginnings is part of the open bug.
