# A checkpoint or a squash failed for good when its own token expired

- **Status:** fixed
- **Tests:** `TestACheckpointOutlastsTheExpiryOfTheAgentsOwnTokens` in `internal/agent`, `TestPushAndSquashGetOverTheExpiryOfTheirOwnTokens` in `test`
- **Cost:** None.
- **Found by:** A model that tested this round's fixes.

## How it showed

The nodes lost the bucket for longer than `collector.token_window`. A checkpoint that had waited got `token_expired`, whose advice is to use a new token, although its caller's token was still good. A squash got it after it had published its copy, and left the name on the original. Both exited with 4, which says that asking again will not help.

## What caused it

The agent and the commands passed on the refusal of a token that they had made themselves.

## How it was fixed

- The agent adds its layer again, and publishes again while its caller waits. The `Draft` takes a new token only if its layers are not sealed, so no second snapshot can appear. If they are sealed, the first token may have been executed, and the caller still gets `token_expired`.
- `Replace` lists the names again, and moves those that are left. Each move expects the original, so it undoes nobody's change.
- `push` and `squash` exit with 1 and say to run them again if an earlier step has expired.
