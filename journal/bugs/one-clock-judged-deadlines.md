# One wrong clock refused valid keys and grants, or accepted lapsed ones

- **Bugs:** K8, S17
- **Status:** fixed
- **Tests:** `TestADeadlineBetweenTheTwoClocksIsNotJudged` in `internal/server/auth`; `TestAWrongSystemClockRefusesNoValidKey` and `TestAWrongSystemClockNeitherEndsNorRevivesAGrant` in `test`, which `make hardship` runs, `TestASlowNodeWithoutTheStoreAcceptsNoExpiredKey` in `internal/server/auth`
- **Cost:** While a deadline lies between a node's clock and the store's, that node answers `unavailable` for it.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A node whose clock was two days ahead gave 6 of 30 commands a final `unauthenticated`. A leader whose clock was ten minutes wrong gave `grant_lapsed` with five minutes left, or published under a lapsed grant.
Torture had found the first, and had then been limited to jumps of 12 hours under TLS.

## What caused it

Keys, certificates and grants were judged by `time.Now` alone, although the node knew from the store's replies that this was wrong.

## How it was fixed

`Clocks.Passed` judges every such deadline by both clocks, and answers `unavailable` if they differ. Neither is believed against the other, so a forged `Date` revives nothing.
The store's time is followed by the monotonic clock between replies, so a jump is noticed at once. A handshake accepts a certificate that either clock finds in date, and leaves the verdict to the call.
A node whose own certificate seems out of date waits at its start, and does not exit. Torture moves clocks by ten years again under TLS.

A node that has had no reply from the store since it started takes the second clock from its peers. It must ask them for the revoked credentials before it serves, and their replies now have the time.

## Limits

A deadline is misjudged if the node's clock and the store's are both wrong, as when they are one machine's. That is two wrong clocks, and the promise is for one.
A cluster of one node that has started without the store has no second clock.

## Review

A second engineer read the handshake for a foreign certificate, a resumed session and a forged `Date`, and found no way in.
