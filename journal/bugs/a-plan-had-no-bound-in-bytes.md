# A plan had no bound in bytes

- **Status:** fixed
- **Tests:** `TestAPlanOfSnapshotsWithLargeLabelsFitsAUsersMemory` in `internal/tenancy/retention`
- **Cost:** A plan shows fewer snapshots if their labels are large. A user has at most three plans or prunes at once on a node.
- **Found by:** A model that tested cb26539d.

## How it showed

A user with 1,000 snapshots with the largest labels called `PlanRetention` as JSON. The node's peak memory rose by 900 MiB.

## What caused it

A plan's lists were bounded only by count, and the call was charged 8 KiB.

## How it was fixed

Each list ends at 1 MiB, and the counts stay exact. A plan or a prune is charged 32 MiB. A rule's round is also bounded by its due snapshots times their successors.

## What is left

The charge is an estimate. A run that keeps many families can take 128 MiB. Charging all of that would refuse the same user's pins.
