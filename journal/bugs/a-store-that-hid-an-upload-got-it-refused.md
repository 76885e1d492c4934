# A store that hid an upload got it refused

- **Bugs:** hidden-upload
- **Status:** fixed
- **Tests:** `TestASealOutlastsAStoreThatHidesAnObject` and `TestAPublishOutlastsAStoreThatLags` in `test`
- **Cost:** `Seal` and `Publish` have the new field `uploaded`, and if the store really loses a new object, the Go SDK and that volume's checkpoints wait for up to ten minutes before they are refused.
- **Found by:** The torture test.

## How it showed

Once torture's proxy denied the nodes' HEADs, a run with only `store-denies-layers` got `layer_not_sealed` for three layers that had been uploaded.
In at least two, a node had listed the key before the upload, so that the proxy had an empty listing to repeat.

## What caused it

The store denied the object twice, and left it out of the listing. A layer that was never uploaded gets the very same answers, and must be refused in the end.

## How it was fixed

Only the uploader can tell the two apart, so it now says that the store has confirmed its uploads. A denial then gives no verdict (`store.AfterUpload`):
the answer is `unavailable`, and the token stays undecided. Wrong bytes are still refused for good. Such a call slows its caller as a failed seal does, since anybody can make the claim.

The Go SDK, and so the agent, `push` and `squash`, make the claim for ten minutes after the upload. That replaces their retries under new tokens. `seal` and `publish` have `--uploaded`.

Torture's proxy now denies every HEAD, also of an object that a listing has just left out. Its clients make the claim when it is true, and the checker excuses no refusal.

## Limits

A store that hides an object for more than ten minutes is taken to have lost it. The two look the same, and a volume whose upload is really lost needs a final refusal, after which it builds the layer again.
A node of the previous version ignores the field.

## Review

A second engineer read what a false claim can do. It decides no token, gives other callers no verdict, and takes only its own caller's places, so it delays nobody else.
The replaced test and torture's proxy are stricter than before. But since the SDK and torture now make the claim, neither tries a caller that does not, so `TestASealThatClaimsNoUploadOutlastsAStoreThatLags` was added.
