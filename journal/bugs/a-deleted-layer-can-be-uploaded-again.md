# A deleted layer could be uploaded again, beyond the quota

- **Bugs:** S6
- **Status:** fixed
- **Tests:** `TestATenantKeepsNoMoreInTheBucketThanItsQuota` in `test`, `TestALayerOutlivesItsRenewedURL` in `test`, `TestAnUploadOutlivesItsFirstURLs` in `test`, `TestAShortURLEndsByTheStoresClock` in `internal/store`
- **Cost:** Only under a limit on bytes or open uploads: upload URLs last 7 s, or 5 minutes once renewed, instead of an hour; a layer's deletion and refund wait for them; and each layer has one more row for that time.

## How it showed

A tenant sealed and released layers, and sent each PUT again after its deletion. It had 10 MiB in the bucket with a quota of 1 MiB, until the next scan deleted them.

## What caused it

A create-only URL worked for an hour, and worked again once its object was deleted. Only layers that were never sealed went on counting for that long.

## How it was fixed

Nothing can recall a URL, and a tenant who keeps one looks like one who has thrown it away. So a layer must count for as long as its URL works. An hour of that would refuse
a sandbox that checkpoints and merges, so under a quota the URLs are short.

The decision that allows a URL records its end, by the store's clock. The collector leaves the layer's proposal in its queue until then, and all the rest is as before.
The fix can only keep a layer for longer, and sends the store no new request. An earlier one did, and [could destroy a snapshot](a-late-placeholder-overwrote-a-sealed-layer.md).

A store looks at the expiry only when a request begins, and the Go SDK has always renewed a URL after a 403. A renewed URL lasts five minutes, which allows for slow commits and for gateways whose clocks differ.
A program that uses the bare API, begins its upload late and never renews now gets a 403 under a quota.

The wait was first put before the DELETE. But the list of announced deletions is bounded, so one tenant's waiting layers could have filled it and delayed everybody's.

The first two tests failed when the wait was taken out.

## What is left

[An upload that begins in time and is held open](a-slow-upload-outlasts-its-layer.md) can still land late.

The collector does not wait for URLs that were signed before the limit was set, or by an older version. Nor does it wait for [those of a revoked credential](a-stolen-hosts-uploads-keep-the-quota-full.md).
