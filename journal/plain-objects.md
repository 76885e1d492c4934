# A big layer is several plain objects

## The problem

Layers above 8 MiB were S3 [multipart uploads](multipart.md). On Debian's Ceph 16, a review killed the gateway once while 24
uploads were being completed, and up to 18 of the 24 acknowledged snapshots were lost. The gateway writes the object and then
removes the upload. If it dies in between, both own the same parts. Our retry of the completion, or our reconciler's abort, then
had Ceph free those parts two hours later. The object was still listed and still answered a HEAD, so `fsck` passed.

The same gateway ignores `If-None-Match` on a completion. A host that had obtained two uploads for one layer completed the second
after it had published, and replaced the layer with zeros.

The old note said that all the races of multipart uploads were harmless. That was true of S3 as it is documented, and had been
tried only on stores that behave so. The mistake was to rest on the least exercised part of a store's interface.

## The options

| | For | Against |
|---|---|---|
| Keep multipart with one upload a layer, never completed twice and never aborted while the layer lives | Readers need one URL for a layer. | The upload's ID needs a second commit. A host can still repeat a completion, and a lifecycle rule can still abort. It avoids the one bug that we know of. |
| One PUT for every layer | The simplest | 5 GiB at most, one stream, and all is sent again after a failure |
| **One PUT for each part, each an object** | The store needs only PUT, GET, HEAD, LIST and DELETE, and keeps no unfinished state. | A URL, a HEAD and a key to delete for each part |

Only the last was built. Signing URLs no longer asks the store anything, and the reconciler no longer lists uploads.

## How it works

The row already had the size and the size of parts, so it determines every key: the layer's own, and then `.001`, `.002` and so
on. A layer's keys sort next to each other, so a listing is folded into one entry for each layer. A page may end within a layer,
so the last layer of a page is left for the next call.

The row has no checksum for each part. Sealing joins the checksums that the store reports, and compares that with the row.

A layer counts as deleted when the store has confirmed every key. A stray has no row that can be trusted, so its keys are listed.
That costs one more request for each stray, and none for other deletions.

## The size of a part

Seconds for `push` of random data to Ceph on one busy machine, sealing included; three runs each:

| | Parts of 8 MiB | Parts of 32 MiB | One PUT |
|---|---|---|---|
| 20 MiB | 0.23 to 0.24 | (one PUT) | 0.22 to 0.27 |
| 256 MiB | 0.95 to 1.00 | 0.93 to 1.00 | 1.53 |

So the SDK leaves up to 32 MiB in one piece, and makes no part smaller than that. The mean layer of 20 MB is one PUT and one HEAD,
where it had been six writes and four reads. Loopback hides the limit of a single stream. At 100 MB/s a stream, 32 MiB take a
third of a second, and 16 streams keep that time up to 512 MiB. That was reckoned, and not measured on a distant store.

A layer has at most 32 parts, unless they have 4 GiB each, and nodes enforce that. The URLs of 60 layers of 32 parts took 698 KB
when spelt out. The SDK's pins get them packed. Only layers above 128 GiB have more parts.

## Sealing on a store with no checksums

Ceph 16 neither checks nor keeps a PUT's checksum, so a node must read the layer. A call gave up after 10 s, and each retry began
at the first byte. A push of 6 GiB failed after 15 tries in one run, and took 132 s and 11 tries in another.

Refusing such stores would have refused Debian's Ceph. Reading in the background would leave work running for hosts that have gone,
and needs an owner for its goroutines. Instead, the node keeps the state of each object's hash between calls, and the next retry
goes on with a ranged GET. Progress counts only for the same ETag. It is kept in memory for 4,096 layers, so a new leader starts
again. A layer that has been read is remembered until the rest of its chain has been, since otherwise two layers could finish in
different calls for ever. A push of 6 GiB to Ceph now took 19 s, on a larger machine than the earlier runs had.

## Reading back

Reading 4 PB takes too long to be the only check, and what Ceph loses is the end of an object. So `fsck` and the scrub read the
last 4 KiB of each object, and whole layers only on request or slowly ([how to use them](../docs/how-to/operations.md#reading-layers-back)).
`make ceph` removes an object's tail below the gateway, and `fsck` finds it.

The scrub keeps no place in the catalog. Each leader begins at a random layer, so the time to come round is an expectation and no bound.

## What was seen on Ceph

`make ceph` kills the gateway ten times while 12 hosts push layers of one and of two objects. In two runs of 202 and 194 pushes
none failed, and after Ceph's own collector had run, every snapshot that had not been deleted was restored. With 24 PUTs lined up
by a proxy and the gateway killed at the first reply, as in the review, none was lost. A PUT of zeros that began before the publish
and ended after it got 412.

## What went wrong

- A reply on a trunk could have at most 1 MiB, and a larger one became `unavailable`. With a URL for each part, a chain of very large
  layers could have been pinned and never read. Such a call is now repeated over plain HTTP.
- Ceph answers a bad signature at once and hangs up, so the sender of a large body may see a broken pipe and no status.
- **Not solved:** Ceph lets PUTs that end together take a bucket past its quota. With parts of 8 MiB it went about 1.5 MiB past, which a
  ballast of 1 MiB could not make up. No ownership record could be written, so nothing was deleted. `status` said so, and advised
  raising the quota. `FullQuota` in `make ceph` failed in that way twice out of two. It now has the default [ballast](full-bucket.md)
  of 64 MiB, but many hosts with parts of 32 MiB could go past that too.
- Amazon S3 and newer versions of Ceph have not been run.
