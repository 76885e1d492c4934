# A Draft kept an expired token

- **Status:** fixed
- **Tests:** `TestADraftIsPublishedAfterATokenWindowWithoutAnAnswer` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

Every `Publish` got `token_expired`.

## What caused it

The Draft took a new token after only two kinds of refusal.

## How it was fixed

It does after this one too. The caller still sees the refusal once. A live snapshot's token does not expire, so no second one is made beside it.
