# A revived original expired before its name came back

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARevivedOriginalIsKeptForItsName` in `internal/recoverer`, `TestAReserveWaitsForACopyThatCannotBeRestored` in `internal/backup`
- **Cost:** A reserve stays while a snapshot that it waits for has a missing or damaged layer. `ConfirmSuccessors` returns `unusable`.
- **Found by:** The tester of [the fix that gives up copies](giving-up-a-copy-deleted-its-intact-original.md).

## How it showed

A snapshot that only its name kept from expiring was squashed. The store lost the copy's object, and the copy's shard was forced to start. The recovery brought back the original, which expired at once and lost its layers.
`gc accept-loss` then dropped the copy and the name.

## What caused it

The original comes back as soon as its copy has a missing layer. But the name stays on the copy until an operator gives that up, and nothing kept the original meanwhile.

## How it was fixed

A revived original that has had a name [notes its copy](retention-deleted-an-original-in-the-middle-of-its-squash.md), as during the squash. So retention leaves a reserve, from which the name brings it back.
No reserve ends while a snapshot that it waits for cannot be restored. The tests and the tester's script failed without the fix, and pass with it.
