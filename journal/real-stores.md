# What real stores do differently

## The problem

The nodes' LIST, HEAD and DELETE had been written by hand for speed, and had met only the local store since. MinIO had been tried once, by hand.

## What the runs showed

| Store | Result |
|---|---|
| Ceph 16.2.15 | The conformance suite passed at once. Two tests failed because layers above 2 MiB now have parts: one expected a single object, and the other found no tail beyond 4 MiB to remove. Both now ask for one object, and keep their assertions. |
| MinIO 2025-01-20 | The main job passed, and so did ten kills during 190 pushes. `Replace` failed, because `If-Match` on a missing key creates it. A stalled PUT held up the next one for its key for about 30 s, so hedging cannot help there. It hangs up on a refused body, so a test that wants the 412 now sends `Expect`. |
| MinIO of 2026-02-12 | The whole suite, the main job and the kills passed. A PUT that lacks a signed header gets 400 there, and 403 from Ceph. |
| SeaweedFS 4.53 | The suite passed. |
| SeaweedFS 4.18 | Only `PutChecksBytes` was run. It takes wrong bytes, but then reports no checksum, so they were read and refused. No wrong layer could have been sealed there. |

## Checksums that nobody has checked

A seal reads a layer only if a HEAD gives no checksum. So a store that takes any bytes, and hands the declared checksum back, would have a wrong layer sealed. Only `doctor` looked for that.
Readers check every byte, so the result would have been a snapshot that was acknowledged and cannot be read. A proxy that behaves so showed it (`TestAChecksumThatTheStoreHasNotCheckedSealsNothing`).

| Option | Verdict |
|---|---|
| Refuse a store that takes wrong bytes | That refuses Ceph 16, which is safe because it reports no checksum. |
| Refuse it only if it also repeats the declared checksum | Safe, but such a store can be used. |
| Always read new layers | Every byte would pass through a node, on every store. |
| **Upload wrong bytes at the start and each half hour, and ignore the checksums of a store that takes them** | Chosen. It costs one PUT. A store that changes its behaviour is believed until the next probe. |

## Amazon's endpoint

minio-go replaces any Amazon host by one from its own table, and by default by the dual-stack one. Turning dual-stack off was not enough, because a region that the table lacks becomes `us-east-1`.
Its setting for transfer acceleration only fixes the host, so that is used. It does not allow a bucket with dots, so the result is compared with the URL, and a mismatch is refused. Nothing was sent to Amazon.

## Smaller things

- One average of latency for all deletions made large batches look late: a purge of 3,000 keys sent up to 5,304. There is now one for each of six sizes. The gain was not measured.
- MinIO 2025-01-20 stores a PUT with `If-Match` on a missing key, which left the probe of a node's right to upload in `layers/`. That is now deleted.
