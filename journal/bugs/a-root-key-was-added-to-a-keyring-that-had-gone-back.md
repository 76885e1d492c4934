# A root key was added to a keyring that had gone back

- **Bugs:** K28
- **Status:** fixed
- **Tests:** `TestNoRootKeyIsAddedToAKeyringThatHasGoneBack` in `test`
- **Cost:** The bucket has one small object for each root key that is added. If `keys add-root` fails halfway, an operator must delete that.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

The keyring lost its second root key while every node that had it was off. `keys add-root` then made another second key. The two keyrings conflicted, and one side's snapshots had to be copied out by hand.

## What caused it

Only the keyring said how many root keys there had been.

## How it was fixed

The command first claims the number with a create-only object, `roots/N`. If that exists, it refuses, and says to start the nodes, one of which puts the key back.

## Limits

If the claims go back with the keyring, or the lost key was added by an earlier version, nothing in the bucket knows of it. The nodes then report the conflict and take no new key, and the runbook saves both sides.
That breaks no promise, because it takes a store that has lost confirmed writes, and even then no node replaces a root key or gives wrong bytes (`TestANodeWithOtherRootKeysStoresNoKey`).

## Review

A second engineer read the change, and found no fault. `TestANodeWithOtherRootKeysStoresNoKey` now also removes the claims to reach its conflict, and checks all that it did before.
