# Nobody notices a damaged log until a recovery needs it

- **Bugs:** unwatched-log
- **Status:** open
- **Tests:** `TestFsckFindsThatALogCannotBeLoaded` in `test`
- **Cost:** If the disks are lost before the next base, `salvage` loses all that follows the damage.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

A segment was overwritten under a running cluster. `status` said that all was well, and `fsck` and `doctor` passed. The disks were then destroyed, and `salvage` kept none of that shard's 36 layers.

## What caused it

Nothing reads a base or a segment after it has been uploaded.

## What is left

Each leader could load its own log now and then, and during `fsck`, without applying it. On damage it should raise an alarm and ask for a base, which mends the log.
