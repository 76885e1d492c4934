# Captures that ran at once overshot the floor

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestWritesThatWaitForACaptureLeaveItRoomToGoOn` in `internal/agent`, `TestABufferLeavesTheRoomForRecords` in `internal/agent/vmm`,
  `TestCapturesThatAreUnderWayTogetherLeaveTheFloor` in `internal/agent/room`
- **Cost:** A buffer and a waiting write find the disk full sooner by the floor, which is about 8 MiB. Each write that grows a capture takes one more lock. That was not measured.

## How it showed

Three real VMs were saved at once on an ext4 state disk of 56 MiB. In 4 of 10 rounds a checkpoint failed with `ENOSPC`. With 16 VMs on 620 MiB, 1 of 48 did. Repeats succeeded.
With kills of the server and faults of the store too, the small disk could stay at 0 free blocks, and no volume could be saved, even with `--no-vm`.

## Cause

The floor is the room that an offload needs for its sums and records. Three things took it.

1. `AdmitCapture` went by the kernel's figure, and counted no write that was under way.
2. The buffer for a tracked VM's pause was outside the budget. Preparing one wrote zeros until the disk was full.
3. So was the file in which large writes wait. A write that was refused to keep the floor free waited there for the offload, and so took that floor after all.

The first was the guess, and mending the first two did not help: 3 of 10 rounds still failed. A listing of the agent's unlinked files, taken whenever the disk was full, showed the third.

## Fix

All three go through `AdmitCapture`, whose room counts as taken until the write has ended. A buffer asks for a MiB at a time, so that a large one is not counted twice.
A refusal takes the path that a full disk took before: the VM is captured as if untracked, or the write keeps its memory while it waits.
Nothing is offloaded sooner, which is how [captures that gave way](an-offload-took-the-guests-room.md) had made VMs unsavable.

| Three VMs on 56 MiB | Rounds in which a checkpoint failed |
|---|--:|
| Before, in three runs | 8 of 12 |
| With 1 and 2 | 3 of 10 |
| With all three | 0 of 10 |

## Limits

Guests' own writes are not counted while they are under way, and nor is what a pause copies beyond its prepared buffer.
The free room still touched 0 for a moment in one round of the ten, while the cache and scratch files had room to give up.
