# A stale disk hides salvage's warning about revocations

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** None yet.

## How it showed

The tester copied a disk, revoked an API key, and restored a backup with that copy as `--disk`. The key worked again with no warning, in both of two runs. With the present disk, it stayed revoked.

## Cause

`Account` in `internal/salvage` warns only if no disk is given.

## What is left

No fix was tried.
