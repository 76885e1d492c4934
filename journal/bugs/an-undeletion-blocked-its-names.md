# An undeletion blocked its names for five minutes

- **Status:** fixed
- **Tests:** `TestANameThatCameBackCanBeSwappedAtOnce` in `test`, `TestALateRemovalLeavesANameThatCameBack` in `internal/tenancy/retention`
- **Cost:** A late `SetName` that was not begun, from a clock that is fast by more than its delay, passes for one from after the undeletion.
- **Found by:** A model that tested cb26539d.

## How it showed

Ten seconds after a name had come back, a `SetName` with `expected` and a new token got `token_expired`.

## What caused it

The cluster gives a name back as a change that was begun. After such a change, a setting refuses for five minutes every token that was not begun, in case that is from a fast clock.

## How it was fixed

For a name that the cluster restores, that time ends at once. A token that is dated before the undeletion stays refused, as it is after any change that was not begun.
