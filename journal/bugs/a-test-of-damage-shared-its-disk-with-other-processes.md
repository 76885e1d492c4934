# A test of damage shared its disk with other processes

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeWhoseDirectoryIsDamagedCanBeClosed` in `volume`
- **Cost:** None.
- **Found by:** The test itself, which failed once in `make test` on a busy machine.

## How it showed

The test destroyed an inode, mounted the disk again, and the volume was not damaged.

## What caused it

Another process had made a mount namespace meanwhile, as the agent's tests do. That has a copy of every mount, so the file system stayed mounted, and the kernel kept the inode in memory.
With a loop of `unshare --mount` beside it, the test failed at the first try.

## How it was fixed

The package's tests run in a mount namespace of their own, and pass beside that loop. The test itself is unchanged.
