# A key with a pattern could not seal its own layer

- **Bugs:** S7
- **Status:** fixed
- **Tests:** `TestAKeyWithAPatternCanSealItsOwnLayer` in `test`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A key for `team-*` added a layer in `team-a`, and `Seal` refused it with `not_granted`.

## What caused it

A seal names no namespace, so it was checked against `default`.

## How it was fixed

A user may seal if its key may write somewhere. The hold that it cites already shows that it reaches the layer.

## Review

A second engineer read the new rule. A key with a pattern can now seal what a key for one namespace always could.
