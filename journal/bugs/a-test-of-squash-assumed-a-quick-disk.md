# A test of squash assumed a quick disk

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASquashEndsIfANameIsHiddenFromItsCaller` in `test`
- **Cost:** None.

## How it showed
The test once seemed to hang on a very busy machine. No log of that run was kept, so the cause below is the one that could be reproduced.

## What caused it
The squash tries eleven times, and a lone node gives each answer only after a commit and a write of its ownership record. That usually takes 1.5 s.
With 50 ms added to every sync it took 49 s, and with 100 ms 166 s. With 200 ms it had not ended after 197 s, when the test ran out of time. Sixty busy loops on the test's only core did not make it fail.

## How it was fixed
The test keeps its cluster's files in memory. Its limit and its checks are unchanged.

## Limits
The time grows faster than the delay of a sync. Why it does so was not traced.
