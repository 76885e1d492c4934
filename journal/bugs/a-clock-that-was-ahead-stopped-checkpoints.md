# A clock that was ahead for a moment stopped a host's checkpoints

- **Bugs:** V4
- **Status:** fixed
- **Tests:** `TestTokensFollowAClockThatIsPutBack` in `internal/ids`, `TestAPublishFromAWrongClockStopsNoLaterCheckpoint` in `volume`, `TestARequestForAHoldFromAWrongClockIsGivenUp` in `volume`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

After one token from tomorrow, every checkpoint of the host got "the token is from the future", also after a restart.

## What caused it

`uuid.NewV7` never goes back within a process. And a volume repeats its unfinished `Publish` before every checkpoint, under the same token.

## How it was fixed

A token has the present time. A volume gives up a `Publish` whose token is from the future both by a node's answer, which proves that it has not run,
and by the host's own clock. The next checkpoint has its changes.
The SDK gives up a `Pin` or an `AddLayers` in the same way, when it repeats one in the background or from its journal.
The node's answer is recognised as the cause `api.FutureToken`, which counts only in a node's own `unavailable`.
A token that is less than ten minutes ahead is waited for, since a delayed duplicate of its request might soon be run.

## Review

A second engineer put a request for a hold with a token from tomorrow into the journal, which is what a checkpoint under a wrong clock leaves.
After a restart the recovery of the holds never ended, which every volume reports as its error. That is fixed as described above.
