# One layer vouched for others that were only in a copy

**Found by** a model that reviewed [the fix for a minority's copy](a-minority-confirmed-layers-in-a-copy.md).

**How it showed.** Three of seven nodes were led to a copy, in two ways.

| Case | Confirmed, and not in the real bucket |
|---|---|
| Half of the uploads ended before the copy was made. | 0, and then 5, of the 24 later ones |
| The repository has two buckets, and only the second is a copy. | 4 of 25 |

**Cause.** A node's seals shared one poll of a majority, about one of their objects. The honest nodes found that object if it was older than the copy, or in another bucket.

**Fix.** For each such poll the node writes a *beacon*, an object of one byte, to each bucket. The majority must find that too. It is deleted after 20 s, when no witness is listened to any more.
If it cannot be written within a second, or the bucket is full, the majority looks for every object instead.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| One object of each bucket | It leaves the older upload. |
| The newest object of each bucket | A store's times are in seconds, and a fed copy has new objects too. |
| A majority for every object | Right, but 13 HEADs for each at 24 nodes. It is the fallback. |
| A beacon | Chosen. |

**Cost.** Above five nodes, each shared poll takes a PUT and a DELETE in each bucket, and a HEAD there by each witness. A seal waits for one or two of those PUTs. This was not measured.

**What is left.** A witness of cb26539d looks for a beacon only in the first bucket. A node whose connections lead to both the original and the copy may write the beacon to the original. The poll therefore still has one layer's object too.

**Tests.** `TestAnOlderUploadDoesNotVouchForACopy` and `TestOneBucketDoesNotVouchForACopyOfAnother` in `internal/store`.
