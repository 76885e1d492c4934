# Small writers took the room for captures

- **Status:** fixed
- **Found by:** A model that tested the state disk's budget.
- **Tests:** `TestManySmallWritersLeaveRoomToCaptureAVM` in `internal/agent`
- **Cost:** Such writes get `ENOSPC` sooner, and take a `statfs` for each 4 MiB.

## How it showed

Four volumes wrote up to 25 MiB each on a disk of 96 MiB. A VM of 16 MiB could then not be captured. The budget's author had listed this as a limit.

## Cause

A volume's first 64 MiB left only the reserve.

## How it was fixed

They also leave room for one copy of the largest VM, up to a quarter of the agent's room. A larger VM may still have to wait for other volumes' checkpoints. Two other bounds were judged on paper:

- All the room that is kept for captures. Greedy volumes stop at just that line, so the others could write nothing.
- A quarter of the disk. If other programs had the rest, one huge VM would stop all writes for good. `TestAHugeVMOnACrowdedDiskLeavesVolumesTheirLeastShare` guards against that.
