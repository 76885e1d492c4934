# A timeout blamed a release

- **Status:** fixed
- **Tests:** `TestACommandThatTimesOutReportsNoFailedRelease` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The command said that its release got no answer, although the hold was released.

## What caused it

The release got the context that had ended, and went on in the background.

## How it was fixed

All jobs use `ReleaseAfter`, which says nothing of a release that was not tried. Closing the client still reports one that fails.
