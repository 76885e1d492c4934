# A deleted layer can be uploaded again, beyond the quota

- **Bugs:** S6
- **Status:** open
- **Tests:** `TestATenantKeepsNoMoreInTheBucketThanItsQuota` in `test`
- **Cost:** Less than a loss or a wrong answer: a hostile tenant has uncharged bytes in the bucket until the next scan deletes them.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A tenant sealed and released layers, and sent each PUT again after its deletion. It had 10 MiB in the bucket with a quota of 1 MiB, until the next scan deleted them.

## What caused it

A create-only URL works for an hour, and works again once its object is deleted. Only layers that were never sealed go on counting for that long.

## Why it is open

Two fixes were built. The first was undone because [it could destroy a snapshot](a-late-placeholder-overwrote-a-sealed-layer.md). Under a quota, the node created each object as a placeholder, and the URL could only replace that.

The second made URLs short under a quota, and kept each layer until they had expired. It was undone because [it refused honest uploads](short-upload-urls-refused-honest-tenants.md).

Nothing can recall a URL, and a tenant who keeps one looks like one who has thrown it away. So a layer would have to count for as long as its URL works, and a long life refuses a tenant who tidies up, while a short one refuses a slow link.
Even that is not enough. A store looks at the expiry only when a request begins, so a tenant who held back the last byte of a PUT still stored a deleted layer under the second fix.

Two more ideas were dropped unbuilt. Leaving an empty object in a deleted layer's place blocks the URL, but writes something else under a layer's key, which is what destroyed a snapshot before.
Charging a tenant for the orphans that a scan finds comes after the bytes are there, and an honest late PUT looks the same. Only a proxy for all uploads closes it, and layer bytes never pass through a node.
So [the guarantees](../../docs/reference/guarantees.md#where-it-ends) state it as a limit.

## A false merge

A model that read cb26539d suspected a twin, and `TestAFalseMergeGetsNoMoreThanTheQuota` in `test` confirms it. A tenant sets `merge` on a plain upload, and stores twice its quota. Those bytes are charged, and twice is the most.

It is open too, and no fix was built. An honest namespace at its quota must store the merged layer before the old ones can go, and that layer may be nearly as large as they are. The hostile tenant sends the same request, and a node cannot read its encrypted bytes.
They differ only later, when the hostile one keeps the old layers, and no quota may delete those. Demanding a hold on a chain as large as the merge would stop nobody, since a tenant that has filled its quota has one.

## A layer that was long open

The quick scan lists only the serials of the last hour or two, but an older open layer may have a fresh URL. Its late upload waits for the full scan. `TestALateUploadOfALayerThatWasLongOpenIsFoundSoon` in `internal/collector` shows it.

It is open, and no fix was built. Starting the quick scan at such a layer would let one old layer turn it into a full scan. It needs a table of the old layers that were lately deleted, to be looked for one by one.
