# A volume named the checkpoint before the one that it had confirmed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheStatusNamesAConfirmedCheckpointThatIsNotYetRecorded`, `TestTheStatusNamesAConfirmedCheckpointWhoseHoldIsLost`, `TestACheckpointIsNotConfirmedBeforeTheDiskNamesIt` in `volume`
- **Cost:** Each checkpoint makes a symbolic link, and is not confirmed while the disk has no room even for that.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `five`, with seed 34, a host was cut off just as a checkpoint was published. The agent confirmed it, but 12 s later `ListVolumes` still named the one before. A fork, or a caller who opened that again, would have gone on without confirmed writes.

## What caused it

A checkpoint is confirmed once it is published, even if the volume cannot record that yet, because it waits for the new hold's proof or for room on the disk. The status went by the record alone. The test reaches that state through a full disk.

## How it was fixed

As soon as the volume hears of the snapshot, it names it in a symbolic link, which takes no block of a full disk. Only then can the checkpoint be confirmed, also to a repeat of its token. The next process reads the link along with the record. The link counts only until the record's base moves on, so a release that does not know of it cannot leave it stale.

## Review

The first fix kept the snapshot's ID in memory. A second engineer found three ways around it, each of which named the earlier snapshot again: a restart, a restart after which the checkpoint's hold was lost, which did so for good, and the deletion of the confirmed snapshot. The link has replaced it.

A third engineer read the link's code for a crash at each step, a downgrade and a deleted snapshot, and found no fault.

## Limits

Until the record is written, the status has the depth and the sizes of the earlier chain. Where hosts need grants, a fork of the new snapshot may be refused for that long, since the volume cites only the hold of its base.
