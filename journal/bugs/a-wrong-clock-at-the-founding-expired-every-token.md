# A wrong clock at the founding expired every token

- **Bugs:** K9
- **Status:** fixed
- **Tests:** `TestAWrongClockAtTheFoundingExpiresNoToken` in `test`, `TestStatusTellsOfAHorizonThatIsAhead` in `internal/shard`
- **Cost:** None.

## How it showed

The first leader's clock was a day ahead, and was then put right. Every new request got `token_expired`, and `status` said that all is well.

## What caused it

The horizon, which never moves back, started from one clock.

## How it was fixed

It starts from the earlier of the node's clock and the store's. If it is ahead of both later, `status` reports `horizon_ahead`.

## What is left

If the store is on the same machine, both clocks are wrong together. The repository has no data yet, so the operator can found it again.

## Review

A second engineer read the case of a slow node or store at the founding. The horizon then only lags.
