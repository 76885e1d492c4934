# A rescue was refused for good because of a binary file

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestARescueSavesAFileThatMayBeAVMsState` in `internal/agent`
- **Cost:** The rescued sandbox keeps a file that may be an outdated state.

## How it showed

A sandbox had a memory file, a partitioned disk and 5 KiB of random bytes. After a reboot, each `run` and `sweep` of the example scheduler failed with "may have a saved VM".

## Cause

The agent saves such a volume only with `as_is`, which the example never sent beside a memory file.

## Fix

The example sends `as_is` after that refusal. The volume's listed advice still names `--no-vm`, whose refusal names `--as-is`.
