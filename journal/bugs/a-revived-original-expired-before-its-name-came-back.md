# A revived original expired before its name came back

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARevivedOriginalIsKeptForItsName` and `TestARevivedOriginalExpiresNoSoonerThanItsCopy` in `internal/recoverer`, `TestAReserveWaitsForACopyThatCannotBeRestored` in `internal/backup`
- **Cost:** A reserve stays while a snapshot that it waits for has a missing or damaged layer. `ConfirmSuccessors` returns `unusable`, and `Resync` the expiries of lost snapshots.
- **Found by:** The tester of [the fix that gives up copies](giving-up-a-copy-deleted-its-intact-original.md).

## How it showed

A snapshot that only its name kept from expiring was squashed. The store lost the copy's object, and the copy's shard was forced to start. The recovery brought back the original, which expired at once and lost its layers.
`gc accept-loss` then dropped the copy and the name.

## What caused it

The original comes back as soon as its copy has a missing layer. But the name stays on the copy until an operator gives that up, and nothing kept the original meanwhile.

## How it was fixed

A revived original [notes its copy](retention-deleted-an-original-in-the-middle-of-its-squash.md), as during the squash. So retention leaves a reserve, from which the name brings it back.
No reserve ends while a snapshot that it waits for cannot be restored. The tests and the tester's script failed without the fix, and pass with it.

## Review

A tester found two more ways in which a revived original expired, and a test of each failed first. The note was made only if the original had had a name, but a name that was given to the copy goes back to it too.
And the original came back with its old expiry, even if its owner had put off the copy's. It now takes the later of the two.
