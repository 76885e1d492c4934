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

It does after this one too, if the catalog says that its layers are not sealed. The caller still sees the refusal once. The first fix lacked that condition, and [could make a second snapshot](a-repeated-publish-made-a-second-snapshot.md).
