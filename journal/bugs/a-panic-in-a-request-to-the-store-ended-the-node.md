# A panic in a request to the store ended the node

- **Bugs:** K48
- **Status:** fixed
- **Tests:** `TestAPanicInARequestReachesItsCaller` in `internal/store`, `TestAPanicFailsOnlyItsBackup` in `internal/backup`
- **Cost:** None.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

It was found by reading. No input is known that panics there, but one that did would be retried on every node in turn.

## What caused it

Calls and background steps recover from panics in their own goroutines. Requests that run side by side, or are hedged, have others.

## How it was fixed

`panics.Relay` carries the panic to the goroutine that waits, so only that call or step fails.

## Limits

A panic in the engine still ends the replica or the process. Its state cannot be trusted after one, and the cluster survives that like any crash.

## Review

A second engineer looked at the other goroutines that calls start. `ListApiKeys` read the store in some with no recovery, and `TestAPanicWhileListingKeysFailsOnlyThatCall` in `internal/server/auth` ended the process until that was added.
The monitor of the buckets and the refresh of the credentials still have none. No request reaches them.

A third engineer found that a scheduled backup copies the node's own shards in goroutines that did not recover, and its test ended the process before that was fixed.
