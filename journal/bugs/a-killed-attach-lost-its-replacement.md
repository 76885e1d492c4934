# A killed attach lost the replacement of a hold that it was given

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAKilledAttachTakesOverTheReplacementOfAGivenHold` in `test`
- **Cost:** `attach HOLD` now needs a directory for its journal, as any other `attach` does.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A restore lost the hold that `attach HOLD` was given, and `attach` took another. It was then killed. `tidemark leftovers` did not list the new hold, so nothing would release it, and the same command had no way to find it.

## What caused it

A hold that is opened by its ID is in no journal, and its [replacement](a-lost-hold-was-not-taken-again.md) was journalled only as the old one had been.

## How it was fixed

`Journal.OpenHold` opens a hold whose replacement goes into that journal. `attach HOLD` uses it, and first looks for a hold that an earlier run has left at its address, as any other `attach` does.

## Review

A second engineer ran the test, and followed by reading a second replacement, a restart that fails, a copied journal, and a given hold that an earlier `attach` had left at the same address. None releases a hold that is in use or serves other bytes.
A Ctrl-C at the very moment of the replacement can leave the new hold, which `tidemark leftovers` then lists.
