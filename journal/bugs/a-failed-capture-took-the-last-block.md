# A failed capture took the last block

- **Status:** fixed
- **Found by:** A model that tested the state disk's budget.
- **Tests:** `TestACaptureThatDoesNotFitLeavesOtherVolumesAWayToBeSaved` in `internal/agent`
- **Cost:** A capture fails up to 8 MiB and 0.4% of the unsaved bytes sooner.

## How it showed

On an ext4 of 150 MiB, one volume had 60 MiB of writes, and a Firecracker had 128 MiB of memory. The VM's checkpoint got `ENOSPC`. After that every checkpoint of the other volume failed too, though it would have made the room. In the other order, both were saved.

## Cause

Captured memory ranked with records and sums, and was never refused. What a failed capture has written stays until its volume is saved.

## How it was fixed

Captured memory, and guests' writes during a capture, leave a floor for records and sums. Pages of mappings still take all, since a refusal would lose them.

The first version also refused a checkpoint's small files at the floor. That could have kept other volumes from being saved, so they rank with the records. The floor is much smaller than the reserve, so that a small capture still works on a disk that other programs have nearly filled.

## What held

Three volumes of 48 MiB shared an ext4 of 32 MiB with the cache, and were written during their checkpoints. All 301 confirmed snapshots had the right blocks; 172 of them were taken in a run that killed the server and failed, delayed and dropped the store's requests. In that run two checkpoints got `ENOSPC` for a record, and later ones worked. The cause was not found; the reserve there is under 1 MiB.

Making a chunk again needs a compressor that repeats itself. Each of the two did, for over 20,000 chunks with different histories.
