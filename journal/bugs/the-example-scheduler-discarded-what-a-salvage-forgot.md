# The example scheduler discarded what a salvage had forgotten

- **Status:** fixed
- **Found by:** A model, by reading. Another reproduced it.
- **Tests:** `TestASweepKeepsWhatASalvageHasForgotten` in `internal/agent`
- **Cost:** One read for each such volume. A volume whose sandbox was purged over `collector.token_window` before the sweep must be closed by hand, if it had a checkpoint. One with none stays while its VM runs.

## How it showed

A sandbox was created, run and saved, and the cluster was salvaged to a time before all that. The agent reported its volume at risk, and the guide's step 6 would have saved it. The hourly `sweep` discarded it, and exited 0.
It also did so before the first checkpoint, and when the sandbox was still there but had lost the volume's checkpoints and its place.

## Cause

The scheduler discarded every volume that was not its sandbox's writer. A forgotten sandbox is `not_found`, just like a purged one.

## Options

| Option | What became of it |
|---|---|
| Never discard for `not_found` | Each deletion while a host is away would leave a volume, and all its layers. |
| Have `delete` use the trash, as proof | A scheduler with no state cannot tell when the last host has seen it. |
| Go by `agent_volume_at_risk` alone | The agent says so only once it has reached the new cluster. |
| **Ask whether the catalog knows the volume's last checkpoint** | Chosen. If it has that snapshot or its tombstone, it had the sandbox too, and so has deleted that. |

## Fix

`sweep`, `run`, `drain` and `recover` share the rule. They keep the volume, and fail with the way to save it, in three cases:

- The sandbox's generation or sequence is behind the volume's.
- The catalog does not know the last checkpoint, and the sandbox is not found or the volume reports an error.
- There is no checkpoint, the sandbox is not found, and the catalog has lost the volume's grant or a VM runs on it.

## Limits

That rule [was mended later](the-example-scheduler-kept-and-discarded-the-wrong-volumes.md), and [two cases stay open](the-example-scheduler-cannot-tell-a-deletion-from-a-salvage.md).
