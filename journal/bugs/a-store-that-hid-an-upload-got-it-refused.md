# A store that hid an upload got it refused

- **Bugs:** hidden-upload
- **Status:** open
- **Tests:** `TestASealOutlastsAStoreThatHidesAnObject` in `test`
- **Cost:** None.

## How it showed

Once torture's proxy denied the nodes' HEADs, a run with only `store-denies-layers` got `layer_not_sealed` for three layers that had been uploaded.
In at least two, a node had listed the key before the upload, so that the proxy had an empty listing to repeat.

## What caused it

The store denied the object twice, and left it out of the listing. A layer that was never uploaded gets the very same answers, and must be refused in the end.

## What is left

Nothing is lost: the caller still has its hold, and a new token succeeds once the store tells the truth. The Go SDK tries that for 5 s.
More tries would only move the limit, and slow down every true refusal. A fix needs the caller to say that the store has confirmed its upload, which the API cannot express.

Torture's proxy does not deny the HEAD of an object that a node has seen missing from a listing of its key. It denies all others, and the checker excuses none.
