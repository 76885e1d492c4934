# An upload's URL outlived its layer, which cheated or blocked a quota

- **Bugs:** S6, S19
- **Status:** fixed
- **Tests:** `TestATenantKeepsNoMoreInTheBucketThanItsQuota`, `TestAStolenHostDoesNotKeepItsTenantsQuotaFull` and `TestUploadsUnderAQuotaAreOrdinary` in `test`, and `Placeholder` in the stores' conformance suite
- **Cost:** In a namespace with a limit on bytes or uploads, `AddLayers` takes three requests to the store for each object, and needs the store to be up. A layer's row has one more flag.

## How it showed

A tenant sealed and released layers, and sent each PUT again after its deletion. It had 10 MiB in the bucket with a quota of 1 MiB, until the next scan deleted them.

A stolen host declared layers until its tenant's quota was full. After it was revoked and fenced, and the layers were deleted, the tenant's other host could not checkpoint for an hour.

## What caused it

A create-only URL works for an hour, and works again once its object is deleted. So giving the room back at the deletion was unsafe, which was done for sealed layers.
Keeping it for the hour was unfair, which was done for abandoned ones.

## How it was fixed

If the namespace has such a limit, the URL now ends with the object. The node creates the object as a placeholder of random bytes, and the URL has
`If-Match` with the placeholder's ETag. Nothing can be uploaded after the deletion, so the namespace has its room back at once, in both cases. The host is still
charged for an abandoned upload for an hour, which bounds adding and abandoning in a loop.

- The choice is stored in the layer's row, so all the URLs of a layer are of one kind, whatever happens to the quota.
- The placeholder is created only if a HEAD finds nothing, only with `If-None-Match`, and only in a bucket that is known to enforce that. So it cannot overwrite an upload.
- Its size is never the declared one, so it cannot be sealed. To a seal it counts as a missing object, so a store that lags gets no upload refused.
- No two are alike, and a URL is given out only if the layer is still usable after the placeholder was created. So a late one, which is an orphan object, revives no URL.

The local store, Ceph 16 and SeaweedFS pass the conformance check. Amazon S3 documents the same behaviour, and was not tried.

Counting sealed layers for the hour would have been a few lines. But a sandbox that checkpoints and merges deletes many times its own size in an hour, and its checkpoints would have been refused.

## Limits

URLs that were made before the limit was set, or before the upgrade, behave as before for the rest of their hour.

During an upgrade, a leader of the previous version may answer the retry of an `AddLayers` whose placeholders exist. Its URLs then store nothing, and the publish is refused with `layer_not_sealed`, after up to ten minutes.
Nothing is lost, and the next checkpoint succeeds.
