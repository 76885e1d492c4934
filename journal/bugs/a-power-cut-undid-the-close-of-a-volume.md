# A power cut undid the close of a volume

- **Bugs:** close-undone
- **Status:** open
- **Tests:** `TestAClosedVolumeStaysClosedAfterAPowerCut` in `volume`
- **Cost:** A wrong answer. Nothing is lost.

## How it showed

In the promise check's configuration `syncs`, with seed 36, a host lost its power 0.3 s after it had confirmed a `CloseVolume`. The volume came back as one whose writes were lost.
Nobody closed it again, so `status` reported `agent_volume_failed` until the end of the run.

## What caused it

`remove`, in `volume/disk.go`, renames the volume's record and syncs nothing.

## What is left

All of it. No fix has been tried. It should be enough to sync the volume's directory after the rename. The test runs with `make power-cut`.
