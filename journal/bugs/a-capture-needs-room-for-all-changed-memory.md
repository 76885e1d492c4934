# A capture needs room for all changed memory

- **Status:** open
- **Found by:** A model that tested the state disk's budget.
- **Tests:** `TestAVMWithMoreMemoryThanTheStateDiskIsSaved` in `internal/agent`

## How it shows

A VM of 8 MiB on a disk of 6 MiB gets `ENOSPC` from its checkpoint, and runs on.

## Cause

A capture goes to the overlay, because the VM must run during the upload.

## Why it is open

No fix was tried. The layer would have to be built from the memory of a VM that stays paused until the upload ends, even through an outage of the store.
