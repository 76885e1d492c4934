# A label lost its carriage return

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFlagsMeanWhatTheySay` in `internal/cli`
- **Cost:** The command line refuses a label that has a carriage return. The API and the SDKs still take one.
- **Found by:** the reviewer of the fix for [flags that were read otherwise than they were written](flags-were-read-otherwise-than-they-were-written.md)

## How it showed

`--label` dropped a carriage return that came before a line feed, or at the end of a list. So a snapshot got another label than the one that was given, and `prune` selected by another.

## What caused it

Labels go through a CSV reader, which takes those for line endings.

## How it was fixed

`--label` refuses any carriage return, which nearly always comes from a file with the line endings of Windows. Both cases of the test were seen to fail without the fix.

## Review

A tester found that the same reader drops a line feed at the start or the end of a list. That is refused too, and the test's three new cases failed before.
