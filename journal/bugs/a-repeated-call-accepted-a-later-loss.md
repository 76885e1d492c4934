# A repeated call accepted a later loss

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARepeatAcceptsNoLaterLoss` in `internal/agent`
- **Cost:** `CheckpointVolumeRequest` has the new field `started_unix_ms`. A call with `accept_loss` syncs a note. If the agent restarts before it has accepted the loss, it is refused, and needs a new token.
- **Found by:** the tester of the fix for mapped stores on old kernels

## How it showed

The mount ended a second time while `volume checkpoint --accept-loss` was uploading. The command repeated its request, and confirmed a snapshot that had a later write without 16,384 earlier stores. Nobody heard of the second loss.

## What caused it

Each arrival of the request accepted whatever losses the volume had by then.

## How it was fixed

Only a server that is starting finds such losses. So a call may accept them only in the server that was running when it began. The request says when that was, which covers a call that no server had read.
The server also notes the token, which covers a caller that repeats the call itself, and a client that sends no time. The note is removed once the token has made its snapshot.
