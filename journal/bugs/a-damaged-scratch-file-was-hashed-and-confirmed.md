# A damaged scratch file was hashed, uploaded and confirmed

- **Bugs:** V16
- **Status:** fixed
- **Tests:** `TestADamagedScratchFileIsNeverReadAsPartOfALayer` in `layer`, `TestADamagedScratchFileMakesNoSnapshot` in `volume`
- **Cost:** A CRC-32 at each write and read of a scratch file, and a read of part of a segment reads all of it.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The disk refused one writeback of a scratch file, and the kernel evicted those pages. A checkpoint of zeros was confirmed,
and dropped its overlay. A squash succeeded, and deleted the only good copy.

## What caused it

A layer's SHA-256 is computed by reading its scratch files back. So the store and the seal verified whatever the disk had returned.

## How it was fixed

Every segment of a new layer has a CRC that is taken while its bytes are in memory, and `Object.ReadAt` checks it. Pushes, squashes,
checkpoints and merges all read their layer that way. They fail with `layer.ErrScratchDamaged`, change nothing, and can be repeated.

## Review

A second engineer looked for a read of a scratch file that does not go through `Object.ReadAt`, and found none. That was by reading only.
