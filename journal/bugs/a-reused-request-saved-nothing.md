# A reused request saved nothing

- **Bugs:** A1
- **Status:** fixed
- **Tests:** `TestAReusedRequestSavesTheNewWrites` in `internal/agent`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A Go program sent one `CheckpointVolumeRequest` with no token after each change. Every call succeeded with the first snapshot.

## What caused it

`agentclient` stored the token that it made up in the caller's request, so later calls were repeats of the first.

## How it was fixed

The client sets the token in a copy. The Python and TypeScript SDKs build a new request for each call, and never had the bug.

## Review

A second engineer read the fix and ran the first reproduction again, and found no gap. No new case was run.
