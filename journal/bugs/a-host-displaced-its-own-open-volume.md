# A host displaced its own open volume

- **Bugs:** own-open-volume
- **Status:** fixed
- **Tests:** `TestTwoOpenVolumesOfOneHostEachKeepTheirLastCheckpoint` and `TestAStaleWriterThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** A caller that names its writer and never releases its hold keeps that writer's last snapshots until it is fenced.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume

## How it showed

One host had two volumes open with the same labels. The later one's checkpoint displaced the last checkpoint of the other, although volumes that are open at once are promised their own.

## What caused it

A writer of the same holder always counted as a rollback, so that a late release would not leave two snapshots.

## How it was fixed

It now counts as one only once the other volume has closed, however late. That does not hold for a writer that has not named itself, since a caller of the plain API may never release anything.

Retention's first simulation never closed its volumes, and in the end demanded that later ones displace them, which is this bug. It now releases their holds before that last pass. Its oracle and its schedules have not changed.
