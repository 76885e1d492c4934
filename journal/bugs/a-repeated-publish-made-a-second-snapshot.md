# A repeated Publish made a second snapshot

- **Status:** fixed
- **Tests:** `TestARepeatedPublishBringsNoDeletedSnapshotBack` in `test`
- **Cost:** One more call after `token_expired`. A Draft whose layers are sealed keeps an expired token, as in cb26539d.
- **Found by:** A model that reviewed a replaced test. No release had the bug.

## How it showed

A Draft's snapshot was deleted for good, and the token window passed. A repeat of `Publish` got `token_expired`, and the next one brought the deleted data back as a new snapshot. The SDK promises that a repeat never makes a second one.

## What caused it

[An earlier fix](a-draft-kept-an-expired-token.md) took a new token after every `token_expired`. But a token also expires once its snapshot has been deleted or squashed. A unit test said so, and had been changed to match.

## How it was fixed

A publish seals its layers, and the Draft's hold keeps their rows. So a head layer that is still open proves that the token made nothing. The Draft asks the catalog, and takes a new token only then. The unit test has its old assertion again.

## What is left

Layers can be sealed without a snapshot, as by `Seal`. The Draft then cannot tell, and [goes on returning `token_expired`](a-sealed-draft-keeps-an-expired-token.md).
