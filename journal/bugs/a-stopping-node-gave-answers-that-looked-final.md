# A node that stopped cleanly gave answers that looked final

- **Bugs:** K67
- **Status:** fixed
- **Tests:** `TestAStoppingNodeGivesNoAnswerThatLooksFinal` in `test`
- **Cost:** None.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

At a clean stop under load, the retry of a granted pin got status 499 and no reason.

## What caused it

The calls' context ended before the server had closed their connections.

## How it was fixed

The server closes the connections first, so the caller gets no answer, and knows that the outcome is open.

## Review

A second engineer read the same race on multiplexed connections. Those end before their calls are cancelled, and an error with no reason is sent as `unavailable`.
