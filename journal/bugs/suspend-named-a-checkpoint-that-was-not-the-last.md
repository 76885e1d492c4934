# Suspend named a checkpoint that was not the last

- **Status:** fixed
- **Tests:** `TestASuspensionNamesOnlyTheLastCheckpoint` in `internal/agent`
- **Cost:** Such a suspension fails, and must be repeated.
- **Found by:** A model that tested cb26539d.

## How it showed

A program wrote and took a checkpoint while a suspension was uploading. The suspension closed the volume, and answered with its own, older snapshot.

## What caused it

The close checked only that nothing was unsaved, and the suspension answered with what it remembered.

## How it was fixed

The close is given the suspension's snapshot, and checks under the lock for publishing that it is still the last. If another call has closed the volume, the answer comes from what that close has kept. Answering with the later checkpoint was rejected, because it may have another lifetime, or no VM.
