# A sealed Draft keeps an expired token

- **Bugs:** sealed-draft-keeps-an-expired-token
- **Status:** open; the fix is a change of protocol
- **Tests:** `TestASealedDraftIsPublishedAfterItsUnusedTokenHasExpired` in `test`
- **Found by:** The model that stopped [a repeated Publish from making a second snapshot](a-repeated-publish-made-a-second-snapshot.md).

## How it shows

A Go `Draft` is sealed, and its `Publish` does not get through for a token window. Each later `Publish` with the same arguments gets `token_expired` at once. The layers stay held, and `tidemark publish` on the head saves them.

## The cause

In a second history, the first `Publish` got through, its reply was lost, and the snapshot was deleted for good. The token, the hold and the layers then look the same. A new token would bring deleted data back, which the SDK promises never to do.

## The options

None was built.

| Evidence that the token made nothing | Why not |
|---|---|
| The head layer's row says whether it was ever published. | No call shows that, and it is not set by a tenant's publish in another namespace than the layer's. A field or a cause on `token_expired` is the right fix. |
| The namespace's events | Only a cursor from before the publish proves that none is missing. Taking one would make each publish wait for every shard. |
| No try has left this process. | It misses the ordinary case, in which a try gets no answer. And `BeforePublish` lets a caller send the request itself. |
