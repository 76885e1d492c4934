# Of two settings that were not begun, the late one has only its date

- **Bugs:** unbegun-late-setting
- **Status:** fixed
- **Tests:** `TestOfTwoSettingsThatWereNotBegunTheLateOneUndoesNothing` in `internal/tenancy/retention`, `TestARestoreLetsNoLateSettingUndoACorrection` in `test`
- **Cost:** A loss, but only if both changes come from older SDKs or other callers that skip `BeginChange`, or a restore or forced start has lost both those calls. They must come from two machines, and the first one's clock must be ahead.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A caller's clock is 30 s fast, and it sets a rule without `BeginChange`. The request is held up, and ten seconds later another machine removes the rule, also without it. The first request arrives 30 s late, and sets the rule again.

The same happens if both were begun, a restore loses both beginnings, and both requests arrive after it.

## What caused it

Such a request has only the date in its token. One that is as late as its clock is fast has the same bytes, and arrives at the same moment, as a new request from a right clock. The first must be refused and the second executed, and no node can tell them apart.

## How it could be fixed

It is enough that [either change is begun](an-older-sdks-late-setting-undid-a-correction.md), as those of the SDKs and the command line are.
The exception is a clock that is more than five minutes fast. Its requests are refused on arrival, but one that is late by the excess passes for a new one.

A node can only refuse both requests. That was built: it refused a token that was not begun for five minutes after each change, which is the largest lead that a token may have.
Every older SDK, and the example in the guide to the API, then could not change one name twice in five minutes, and the tests of ordinary corrections failed. It was undone.
Nor is that refusal always safe: an older SDK could not correct its own mistaken rule, which would go on deleting for those five minutes.

## How it ended

A change that overwrites a value is now refused unless it was begun or states that value. A lost beginning counts as none, so a restore cannot reopen the case.

Two milder rules were weighed. Accepting the first such change of a setting that nobody has touched for a window keeps more programs working, but a clock that is over five minutes fast and a long delay still get through.
Refusing every change that was not begun would also refuse a new name, which overwrites nothing and is what most bare calls make. A name that states `expected` can still arrive after the name has come back to that value, so the dates still apply to it.
