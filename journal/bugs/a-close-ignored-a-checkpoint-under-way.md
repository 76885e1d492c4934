# A close ignored a checkpoint that was under way, so a removed file came back

- **Status:** fixed
- **Tests:** `TestACloseWaitsForTheOutcomeOfACheckpoint` in `internal/agent/volume`
- **Cost:** Such a close waits for up to 20 s, and then fails with `unavailable`.
- **Found by:** A model that tested cb26539d.

## How it showed

A checkpoint with a new file timed out. The file was removed, and `close` succeeded. The checkpoint then became the sandbox's head, with the file.

## What caused it

The files were compared with the base, and not with a checkpoint whose Publish had been sent.

## How it was fixed

A close first learns that outcome, and then compares. The same mistake was possible after a checkpoint on which the volume could not build, so any change counts as unsaved then.
