# Restoring a backup brings a retired master key back

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** None yet.

## How it showed

The tester took a backup, rotated the master key with no `keys add-root`, and restored the backup with `salvage --to --disk`. The retired key alone then opened the keyring, in both of two runs. With `add-root`, it did not.

## Cause

`PutBack` in `internal/security/keyring` returns early if the bucket lacks no root key.

## What is left

No fix was tried.
