# A power cut undid the close of a volume

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAClosedVolumeStaysClosedAfterAPowerCut` in `volume`
- **Cost:** Closing a volume waits for one flush of its directory.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `syncs`, with seed 36, a host lost its power 0.3 s after it had confirmed a `CloseVolume`. The volume came back as one whose writes were lost.
Nobody closed it again, so `status` reported `agent_volume_failed` until the end of the run.

## What caused it

`remove`, in `volume/disk.go`, renames the volume's record and syncs nothing.

## How it was fixed

`remove` syncs the volume's directory after the rename, and before it deletes a file or releases a hold. If that fails, the close fails and can be repeated.
A volume that had lost its record has nothing to rename, so there the directory of volumes is synced after the removal. The test runs with `make power-cut`.

The other steps were read for the same fault. A checkpoint and the first change after it already sync the record. A volume with no changes and a memory image are dropped after any reboot, so they need no sync.

## Review

A second engineer read `remove` for a sync that fails and a close that is then repeated. The volume takes no writes in between and keeps its holds, and the second close syncs both directories. He did not run the test of power cuts.
