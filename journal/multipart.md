# Multipart uploads

**This design was replaced by [plain objects](plain-objects.md)** after it lost data on Ceph. What it says of the checksum still holds.

## The problem

One PUT carries at most 5 GiB, is sent again whole if it fails, and is slow: 380 MiB/s into the local store, against 950
in 16 parts ([the figures](runs/files.md)). But a multipart upload has state in the store, hosts have no
credentials, any request may be repeated, and rows must stay small. The options below were weighed, not built.

## The catalog keeps one number

S3's checksum of such an object is the SHA-256 of its parts' SHA-256s. So that is the layer's `sha256`, and it stands for
the whole list: a node checks the request's list against it, signs each part's URL with its checksum, and forgets the list.
Sealing compares it with one HEAD. A SHA-256 of the whole object would have taken one core about 5 s for 6 GiB, and the
store could not have confirmed it without a read.

A reader needs the size of parts to check a whole layer. It is a power of two, and its exponent rides in the high bits of
the row's size. Other rows and copies do not grow by a bit, and a layer in parts grows by up to 3 bytes.

## The store keeps the upload's ID

Part URLs must be signed with the upload's ID, so a node begins the upload. Keeping the ID in the row would take a second
commit, and another whenever the store dropped the upload. Instead, presigning lists the key's uploads, then asks whether
the object is there, and begins one only if neither is. It needs no new call, and all its races are harmless:

| What happens | Then |
|---|---|
| Two retries each begin an upload | Both allow only the same bytes. The SDK sends its parts again if the ID changes. The reconciler aborts the other. |
| The reply to the completion is lost | The retry gets `NoSuchUpload`, signs again, and is told that there is nothing to upload. |
| The store drops the upload | The same, but it gets a new upload. |
| A host completes with too few parts | The size is wrong, and the layer is never sealed. |
| An upload is begun or completed after the layer is condemned | The reconciler aborts it, or adopts the stray. |

The host completes the upload, because that can take minutes and a node's calls should not. The SDK takes its hold without
URLs first: otherwise a Ctrl-C while the store is down could not learn which hold to release.

## The local store does not sync parts

Syncing each part and then the joined object would write every byte to the disk twice. Only the completion vouches for
anything, and it goes by the same three rules as a PUT. A part that was not synced must not be trusted after a power cut,
so unfinished uploads live in memory and a restart aborts them. A restart thus costs an upload all its parts.

Joining is a copy by one thread, and the plain parallel copy pays for it too.

## What went wrong

A pin's packed reply, written at the same time, had no field for the size of parts, so reading such a layer whole would
have called it corrupt. Chains with such a layer are now sent unpacked, and a test reads one through another shard's link.

SeaweedFS passed the suite, multipart cases included, at the first try. Amazon's S3 has not been run.
