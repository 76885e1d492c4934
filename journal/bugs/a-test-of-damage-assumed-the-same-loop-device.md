# A test of damage assumed that it got the same loop device again

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeWhoseDirectoryIsDamagedCanBeClosed` in `volume`
- **Cost:** None. Only the test was wrong.
- **Found by:** The test itself, which failed now and then.

## How it showed

The test failed now and then, when other tests used loop devices at the same time. The volume was closed, but its hold stayed.

## What caused it

The test damaged a copy of the disk, and mounted that on whichever loop device was free. On another device the journal of holds counts as a copy, and its holds are rightly never released.
Keeping the first device busy made the test fail at the first try.

## How it was fixed

The test now damages the disk in place, and keeps its device. It asserts all that it did before, and also that the volume is damaged.

## Review

A second engineer compared the two versions by reading. The same inodes are destroyed, every assertion is kept, and one is added, so the test is as strict.
