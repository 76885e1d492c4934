# An offload took the guests' room

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `internal/agent/neighbours_of_captures_test.go`

- **Cost:** On a full disk, guests' writes stand still until a capture has given its room back. Each write makes one closure.

## How it showed

A VM with 470 MiB of changed memory was saved on a state disk of 400 MiB. A neighbour with under 1 MiB of unsaved writes got 38 I/O errors under Firecracker. Under QEMU it stopped in `io-error`, and was still stopped 30 s after the disk had become empty.
The saved VM's own guest fared the same, and 5 of 16 checkpoints of a QEMU failed for it. No snapshot was wrong.

## Cause

Captured memory outranks guests' writes, because it once had no other place. [Offloads](a-capture-needs-room-for-all-changed-memory.md) gave it one, but began only at the floor, below the guests' reserve. So every guest was refused during each upload.
And only a volume's own checkpoint resumed its QEMU, although the room is shared.

## Fix

A write that a capture has left no room waits for that capture's offload or upload, the latter for two minutes at most. Any checkpoint resumes each QEMU that was refused.

**The first fix had a capture give way,** by offloading once it left guests less than a quarter of its size. It is [`captures-give-way.patch`](../../lab/alternatives/captures-give-way.patch). A tester found that it hurt captures which fit.
One of 110 MiB under a quota of 170 MiB could never be saved, since an offload counts twice. And an outage of the store stopped such a VM for 15 to 85 s, in place of 0.1 s.

| Option, not built | Why not |
|---|---|
| A fixed headroom | On a disk with less than that, a capture that fits would be offloaded in up to 256 pieces. |
| A guest's refusal starts the offload | It does not know into which checkpoint the capture writes, and a later freeze would wait behind that one. |
| Guests wait with no limit | An outage would stop them for good. |

The first version resumed every refused QEMU. By reading, that included one whose `--last` checkpoint had been taken. The volume now remembers that, and a new server assumes it.

Guests still get `ENOSPC` if the capture or its upload fails, or takes over two minutes. So does one that has written more since its last checkpoint than is now free. Those are the documented ranks of the disk.

A second tester found that a write which had waited was still refused as the upload ended, in 10 of 16 runs on tmpfs. The room is freed in the background, so writes now try for five seconds more.
Keeping that time for each write left 3 failures in 24, probably because the kernel cuts a large write into several. The agent now keeps it.
