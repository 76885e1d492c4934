# A lifetime that was too long was refused only after the upload

- **Bugs:** A9
- **Status:** fixed
- **Tests:** `TestALifetimeThatIsTooLongIsRefusedAtOnce` in `internal/agent`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A checkpoint with a lifetime of 250 years was captured and uploaded before a node refused it. The volume was then reported as failed.

## What caused it

The agent checked only that the lifetime did not overflow.

## How it was fixed

The agent and the nodes use one bound, `api.MaxLifetime`.

## Review

A second engineer read the fix and ran the first reproduction again, and found no gap. No new case was run.
