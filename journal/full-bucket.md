# Emptying a full bucket

## The problem

A shard may delete only after it has written its ownership record. Over its quota, Ceph 16 allows a DELETE but refuses every
PUT, even one that overwrites as many bytes. So the rule that makes deletion safe would have kept a full bucket full for ever.
A node that restarts has the same trouble with its probe, and a new leader with its claim of IDs.

## The options

- **Delete without the record when the bucket is full.** A stale copy of the catalog would do the same, just when nobody can fence it.
- **Keep the records in another bucket.** That is one more thing to set up, and a user's quota covers both.
- **Ballast:** objects that exist to be deleted. We chose this. It sits below `WriteRecords` and `ClaimSerials`, so neither
  the protocol nor its model knows about it.

## Who else takes the room

Hosts upload straight to the store, with URLs that last an hour. Whatever a node frees, such an upload may take. With one
object of ballast there is one chance.

So there are 16 pieces, and the n-th may go only once the node has known the bucket to be full for 0.25 s × 2ⁿ⁻². The first
goes at once, and the last after 68 minutes. Meanwhile no node signs an upload. In `TestBallastOutlastsUploadsInFlight`
uploads take every freed byte for 61 minutes, and the record is still written afterwards. With no doubling, it never is.

Nodes do not coordinate. All delete the same pieces in the same order and try their write after each, so eleven nodes spend one
piece between them. The ballast is refilled from its first piece on. In the other order, a refill that ran out of room would have moved
that room into the pieces that take an hour to get back.

## Knowing that it is full

One small object says that the ballast is whole. A node that misses it does not conclude anything, since the bucket may be new
or the 404 false. It tries to refill, and only the store's own refusal makes it stop uploads. On Ceph, three nodes had all
stopped 0.4 to 2.2 s after the first host was refused.

A bucket with 10 MB left refuses every layer of 20 MB and none of a node's writes, and only the hosts hear of it. So if an
upload that it allowed has not arrived in 5 s, a node writes and deletes an object of that size, at most once a minute.

## How much: two wrong guesses

We first took a fixed 64 MiB, thinking that a store stops at its quota. Ceph does not: it lets concurrent uploads pass together.
All these runs had one gateway and three nodes.

| Uploads at once | Quota | Ballast | Over the quota by | Records could be written |
|---|--:|--:|--:|---|
| 32 of 16 KiB | 400 MiB | 64 MiB | about 4 MiB | Without a pause |
| 16 of 20 MB | 400 MiB | 64 MiB | more than 234 MiB | **Not in the 100 s that we waited**, and all the ballast would not have been enough |
| 16 of 20 MB | 2,500 MiB | 256 MiB, grown as below | about 120 MiB | After 16 s |

In the first and last runs a new node then passed its probe and claimed IDs, and uploads resumed 3 and 5 s after the layers were deleted.

A fixed few GiB would make every test cluster write that much. So we let the ballast grow with the bytes that a node had let
hosts upload. That was the second mistake. Refused uploads counted too, and one run ended with 704 MiB of ballast under a
quota of 2,500. Worse, a small bucket with much churn would in the end have been filled by its ballast alone.

It now grows to an eighth of what the first page of a listing of layers shows. Those are bytes that are really there, all nodes
see the same number, and for a large repository it is the size of 125 average uploads.

`make ceph` then met the same limit. Its clusters had the 1 MiB that clusters on one machine are given, a push in parts passed
the quota by more, and deletion stood still. It now runs with the default of a real node.

## What is left

- A bucket that is further over its quota than the ballast is large needs an operator, and `status` says so. That includes a young
  bucket that many big uploads fill within a minute. We did not measure several gateways, whose caches should make it worse.
- With a quota on the number of objects, each claim of IDs takes the place of an object of ballast. We did not try that.
- A node that restarts begins the waiting again.
