# A recovered volume was never swept

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestASweepAfterARebootSavesOnlyTheSandboxesThatExist` in `internal/agent`
- **Cost:** The example leaves a sandbox for each volume that it rescues. The scheduler of cb26539d discards such a volume, as the reboot itself did then.

## How it showed

A host rebooted after its guest had synced. The sandbox was deleted, but the example scheduler's `sweep` left the volume open, and its holds kept the layers for ever.

## Cause

A recovered volume has lost its place as a writer, and was listed with no sandbox. `sweep` looks only at sandboxes' volumes.

## Fix

It is listed with the sandbox that it wrote, as deposed, and as `recovered`. That alone would have had the example discard the only copy of the synced writes, as its `run` already did.
So if the sandbox still exists, both commands first save them as a new one. If that fails, the volume stays and the command says why.

| Option, not built | Why it lost |
|---|---|
| Leave the volume open while its sandbox exists | The sandbox could not run on that host again, since the volume has its name. |
| List the sandbox only once it is deleted | A listing would need the catalog, and nothing would say whose work it is. |

## Review

A tester (a model) found that the rescue always left the VM out. That dropped a data file called `state` from a sandbox with no VM, and the volume was then discarded with its synced writes.
The example now saves a volume that has no `memory` as it is. The test's sandbox has such a file.
