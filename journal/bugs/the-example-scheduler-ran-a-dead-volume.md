# The example scheduler's `run` returned a dead volume

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestARunAfterARebootReturnsNoDeadVolume` in `internal/agent`
- **Cost:** None.

## How it showed

A host rebooted while a VM had its disk open, with no synced write since its checkpoint. For a minute, `run` exited 0 with the old generation, and a directory that gave `EIO`. `drain`, `sweep` and a `run` on another host failed. Nothing was lost.

## Cause

The catalog names the last boot as the writer until that is fenced. The agent listed the volume as a writer too, with an error. The scheduler knew only a `recovered` volume for one of an earlier boot.

## Fix

The agent lists such a volume as deposed. The scheduler takes one that is deposed and has no layers for dead, closes it, and takes the sandbox over. `drain` takes it over too.

Any error would not do, since a live writer has one after a failed checkpoint. Nor would `deposed` alone, since undoing a salvage can give a live volume its place back.

## Limits

An agent of cb26539d does not say so, and the scheduler then acts as before.
