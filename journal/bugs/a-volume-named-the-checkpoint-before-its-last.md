# A volume named the checkpoint before the one that it had confirmed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheStatusNamesAConfirmedCheckpointThatIsNotYetRecorded` in `volume`
- **Cost:** None.

## How it showed

In the promise check's configuration `five`, with seed 34, a host was cut off just as a checkpoint was published. The agent confirmed it, but 12 s later `ListVolumes` still named the one before. A fork, or a caller who opened that again, would have gone on without confirmed writes.

## What caused it

A checkpoint is confirmed once it is published, even if the volume cannot record that yet, because it waits for the new hold's proof or for room on the disk. The status went by the record alone. The test reaches that state through a full disk.

## How it was fixed

The volume notes the snapshot in memory as soon as it hears of it, and the status prefers that note.

## What is left

If the agent's server restarts in that state, it names the earlier snapshot until it has reached the catalog and recorded the outcome.
