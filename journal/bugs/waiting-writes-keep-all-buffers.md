# Waiting writes keep all buffers

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** `TestWritesThatWaitForACaptureLeaveItABuffer` in `internal/agent/fusedev`, marked as expected to fail

## How it showed

An untracked Firecracker with about 200 MiB of changed memory was saved on an ext4 state disk with 100 MiB free. While its memory was moved to the store, 240 host threads each wrote 1 MiB with `O_DIRECT` to a file of their own, in 24 volumes.
The whole mount stood still, in steps of two minutes, with the VM paused. The checkpoint timed out after 200 s, although the store was well. No loss was seen.

| Writers | Result |
|---|---|
| 40 | Passed |
| 100 | Passed, with a stall of 3 s |
| 200, on 8 files | Passed |
| 240 or more, at 065811ba | Hung in 2 of 2 runs |
| 240, at 33d1b561 | Hung in 2 of 2 runs. A read of an idle volume took 240 s. |

So it is older than [the rule that keeps waiting writes off the floor](captures-overshoot-the-floor.md), which by reading lowers the threshold by about 8 writes.

## Cause

With the disk at its floor, a large write cannot be spilled. One that waits for a block from the store then gets `ENOSPC`, but one that waits for room (`ErrMakingRoom`) is parked with its request buffer.
There are 80 of those, and a reader needs one to read any request. So the capture's own writes are never read, while the guests wait for that capture for `longestWaitForRoom`.

This was read in the code, and the log's refusals were exactly two minutes apart. The test shows only the server's part, over a stand-in for the file system: the waiting writes keep all 80 buffers.

## What to try

The tester's idea is to cap the guests' unspilled writes that may keep a buffer well below 80, and to give the rest `ENOSPC`.
The cap must spare the capture's own writes and the pages of shared mappings, which the kernel does not send again. The refused guests would again [pay for another's capture](an-offload-took-the-guests-room.md).

No fix was tried. The bug was found too late for anybody to test a change to the path of every large write.
