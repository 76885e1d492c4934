# A late setting that was not begun has only its date

- **Bugs:** unbegun-late-setting
- **Status:** open
- **Tests:** `TestALateSettingThatWasNotBegunUndoesNothing` in `internal/tenancy/retention`
- **Cost:** A loss, but only through an older SDK or a caller of the API that skips `BeginChange`, and only if its clock is ahead.

## How it showed

A caller's clock is 30 s fast, and it sets a rule without `BeginChange`. The request is held up, and ten seconds later another machine removes the rule. The first request arrives 30 s late, and sets the rule again.

## What caused it

Such a request has only the date in its token. One that is as late as its clock is fast has the same bytes, and arrives at the same moment, as a new request from a right clock. The first must be refused and the second executed, and no node can tell them apart.

## How it could be fixed

Callers can end it themselves with [`BeginChange`](a-late-setting-undid-a-later-one.md), as the SDKs and the command line do.

A node can only refuse both requests. That was built: it refused a token that was not begun for five minutes after each change, which is the largest lead that a token may have.
Every older SDK, and the example in the guide to the API, then could not change one name twice in five minutes, and the tests of ordinary corrections failed. It was undone.
