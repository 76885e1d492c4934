# The state disk had no single budget

- **Status:** fixed
- **Found by:** Models that tested the agent, real VMs and large loads at cb26539d.
- **Tests:** `TestCheckpointsGoOnWhenAVolumeOutgrowsTheStateDisk`, `TestTheCacheLeavesRoomForACheckpoint`, `TestCapturedMemoryDoesNotSpendTheGuestsBudget`, `TestVolumesThatHaveFilledTheDiskTogetherAreAllSaved` and `TestVolumesCannotUseUpTheAgentsDescriptors` in `internal/agent`; all of `internal/agent/room`; `TestLayersAndMergesHaveTheSameBytesWithoutTheirScratchFiles` and `TestAChangedInputIsNotEncryptedAgain` in `layer`
- **Cost:** A layer for which the disk has no room is compressed up to four times. Its recipes take up to 0.7% of its data in memory. Guests get `ENOSPC` a little sooner. No format has changed.

## How it showed

| Disk | What happened | Cause |
|---|---|---|
| 32 MiB, with 2 MiB unsaved | Checkpoint 61 failed for ever. | A forced merge built half of the chain in scratch files. |
| 160 MiB, with 40 MiB unsaved | Checkpoints failed after another volume was read, even with the cache deleted. | The cache gave room back only when it wrote, and its ring never did. |
| 800 MiB, with 380 MiB of changed memory | A write of 1 MiB during the upload got `ENOSPC`. | Captured memory counted as the guest's writes. |
| Any, with 4,096 descriptors and 80 volumes | Writes got `EIO`, and checkpoints "too many open files". | Each volume got 16 changed files, however many volumes there were. |

The common cause: overlays, folds and the cache each looked at the free room by themselves, builds did not look at all, and none could ask another for room.
Reading the code showed one more case. Each volume left room for its own layer when it wrote, and later volumes then took that room.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Keep a copy's worth of room for each volume | A volume that has half of the disk would leave nothing for the others, which are promised to go on. |
| Plan merges within the free room, and merge only the top layers at depth 60 | No merged layer is larger than the room, so a chain is stuck for good at 60 times that. It does nothing for a checkpoint that replaces its chain because of a quota or a salvage. |
| Stream a layer to the store | The catalog must have its checksum before its first byte is uploaded. |
| Have a write wait for the checkpoint that is under way | It would wait for as long as the store is down, and QEMU's next pause waits for the write. |
| **Make the scratch files optional** | Chosen. It removes the need for room, so nothing has to be kept for it. |

## How it was fixed

[The state disk](../../docs/internals/state-disk.md) has the rules. Package `room` ranks captures, guests' writes, scratch files and the cache.
Each segment of a new layer has a recipe, so its scratch file may refuse it or drop it. Making a chunk again uses its nonce again. That is safe only for the same bytes, so the payload's sum is checked first.

The first version kept only 64 MiB for checkpoints. Four greedy volumes, each with half of what the others left, would then leave a sixteenth of the disk for all captures. So shares also leave room for the largest VM.

A later trial found another gap. Three volumes grew to 450 MiB each in 90 checkpoints, on one disk of 40 MiB that had the cache too, and a write of sums got `ENOSPC`.
The likely cause is that the ring was granted 4 MiB at a time and wrote them later, when others had taken that room. It now allocates them at once, and a write that meets a full disk makes room again.
The two changes were not tried apart. The trial then passed three times. In the run whose figures were kept, all bytes were right, and the slowest checkpoint took 41 s on four cores.

## Limits

- A VM whose changed memory is larger than what is free cannot be captured. At most half of the disk is kept for that, and for one capture at a time. Each volume's first 64 MiB [may take half of it](small-writers-took-the-room-for-captures.md).
- A merge with no room reads its data from the store several times, and other checkpoints may wait for its memory. Its sums, 0.4% of its data, must fit on the disk.
- Imports [joined the budget later](the-cache-kept-room-from-imports.md).
