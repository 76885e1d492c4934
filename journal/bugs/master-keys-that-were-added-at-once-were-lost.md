# Master keys that were added at once were lost

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestNoMasterKeyIsLostIfSeveralAreAddedAtOnce` in `internal/security/keyring`
- **Cost:** `keys add` needs a file system with locks.
- **Found by:** The tester of [the fix for a symbolic link](keys-add-replaced-a-symbolic-link.md).

## How it showed

Eight runs of `keys add` on one file all printed a fingerprint, and the file got five keys.

## What caused it

Each run read the file and replaced it, with no lock.

## How it was fixed

A run locks a file beside it first. The test failed without that.

## Limits

The file is replaced, so it then belongs to whoever ran the command, and a hard link keeps the old content.
