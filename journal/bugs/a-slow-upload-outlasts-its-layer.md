# A slow upload outlasts its layer, beyond the quota

- **Bugs:** slow-upload
- **Status:** open
- **Tests:** `TestASlowUploadDoesNotStoreADeletedLayerAgain` in `test`
- **Cost:** Less than a loss or a wrong answer: a hostile tenant has uncharged bytes in the bucket until the next scan deletes them.

## How it showed

A tenant began a PUT, held back its last byte, and released the layer. After the deletion it sent that byte, and the local store created the object. No other store was tried.

## What caused it

This is what remains of [deleted layers that could be uploaded again](a-deleted-layer-can-be-uploaded-again.md). A store looks at a URL's expiry only when the request begins.
The tenant now needs an open connection for each object, and can use it once.

## Why it is open

No node can see or stop a PUT that is under way, and S3 sets no limit on how long one takes. So a layer with such a request looks just like one without, and the first must go on counting while the second must be refunded.
Sealing does not tell them apart, because one URL can be used for several requests at once.

Only something under the layer's key could make the request fail, and that [was built and undone](a-late-placeholder-overwrote-a-sealed-layer.md).
A layer that was never sealed used to count for an hour after its deletion, which covered an hour of this. A tenant could avoid that by sealing it.
