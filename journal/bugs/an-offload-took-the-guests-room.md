# An offload took the guests' room

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `internal/agent/neighbours_of_captures_test.go`

- **Cost:** A capture that would leave less than a quarter of its size is now offloaded, although it fits. Each guest's write loads one counter, and makes a closure.

## How it showed

A VM with 470 MiB of changed memory was saved on a state disk of 400 MiB. A neighbour with under 1 MiB of unsaved writes got 38 I/O errors under Firecracker. Under QEMU it stopped in `io-error`, and was still stopped 30 s after the disk had become empty.
The saved VM's own guest fared the same, and 5 of 16 checkpoints of a QEMU failed for it. No snapshot was wrong.

## Cause

Captured memory outranks guests' writes, because it once had no other place. [Offloads](a-capture-needs-room-for-all-changed-memory.md) gave it one, but began only at the floor, below the guests' reserve. So every guest was refused during each upload.
And only a volume's own checkpoint resumed its QEMU, although the room is shared.

## Fix

A capture gives way before it reaches the guests' room. A write that is refused all the same waits for a running offload, which has a time limit. Any checkpoint resumes each QEMU that was refused.

| Option, not built | Why not |
|---|---|
| A fixed headroom | On a disk with less than that, a capture that fits would be offloaded in up to 256 pieces. |
| A guest's refusal starts the offload | It does not know into which checkpoint the capture writes, and a later freeze would wait behind that one. |
| Guests wait for every upload | That has no limit in an outage, and a VMM that waits for a write cannot be paused. |

The first version resumed every refused QEMU. By reading, that included one whose `--last` checkpoint had been taken. The volume now remembers that, and a new server assumes it.

Guests still get `ENOSPC` if they outgrow the headroom during the last upload, or if the store is down and the capture takes their room. Both are the documented ranks of the disk.
