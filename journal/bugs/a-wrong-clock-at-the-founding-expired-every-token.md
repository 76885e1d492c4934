# A wrong clock at the founding expired every token

- **Bugs:** K9
- **Status:** fixed
- **Tests:** `TestAWrongClockAtTheFoundingExpiresNoToken` in `test`, `TestStatusTellsOfAHorizonThatIsAhead` in `internal/shard`
- **Cost:** None.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

The first leader's clock was a day ahead, and was then put right. Every new request got `token_expired`, and `status` said that all is well.

## What caused it

The horizon, which never moves back, started from one clock.

## How it was fixed

It starts from the earlier of the node's clock and the store's. If it is ahead of both later, `status` reports `horizon_ahead`.

## Limits

If the store is on the same machine, both clocks can be wrong together, and nothing there knows the time. Requests are then refused until the true time catches up, `status` says why, and nothing is
lost or executed twice. [The guarantees](../../docs/reference/guarantees.md) state that assumption. If the repository has no data yet, the operator can found it again.

## Review

A second engineer read the case of a slow node or store at the founding. The horizon then only lags.
