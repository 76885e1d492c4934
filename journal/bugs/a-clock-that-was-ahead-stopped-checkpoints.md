# A clock that was ahead for a moment stopped a host's checkpoints

- **Bugs:** V4
- **Status:** fixed
- **Tests:** `TestTokensFollowAClockThatIsPutBack` in `internal/ids`, `TestAPublishFromAWrongClockStopsNoLaterCheckpoint` in `volume`
- **Cost:** None.

## How it showed

After one token from tomorrow, every checkpoint of the host got "the token is from the future", also after a restart.

## What caused it

`uuid.NewV7` never goes back within a process. And a volume repeats its unfinished `Publish` before every checkpoint, under the same token.

## How it was fixed

A token has the present time. A volume gives up a `Publish` whose token is from the future both by a node's answer, which proves that it has not run,
and by the host's own clock. The next checkpoint has its changes.
