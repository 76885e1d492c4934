# Captures that run at once overshoot the floor

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** `TestCapturesThatAreUnderWayTogetherLeaveTheFloor` in `internal/agent/room`, marked as expected to fail

Three real VMs were saved at once on an ext4 state disk of 56 MiB. In 4 of 10 rounds a checkpoint failed with `ENOSPC`. With 16 VMs on 620 MiB, 1 of 48 did. Repeats succeeded.
Once, with kills of the server and faults of the store too, the small disk stayed at 0 free blocks, and no volume could be saved, even with `--no-vm`.

The likely cause is that `AdmitCapture` goes by the kernel's figure, and counts no write that is under way. The test shows only that.
[Captures that gave way](an-offload-took-the-guests-room.md) had hidden it, with no failure in 10 rounds, but that design was undone. No fix was tried. Each admission would need a release once its write has ended.
