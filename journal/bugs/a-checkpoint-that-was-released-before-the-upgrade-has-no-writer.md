# A checkpoint that was released before the upgrade has no writer

- **Bugs:** released-before-upgrade
- **Status:** fixed
- **Tests:** `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen`, `TestAnEarlierCheckpointFromBeforeTheUpgradeIsKeptIfItsNextHasOtherLabels` and `TestAnEarlierCheckpointFromBeforeTheUpgradeIsNotKeptForEver` in `internal/tenancy/retention`
- **Cost:** A call between nodes; the first listing of a checkpoint from before the upgrade asks every shard twice for each host, takes up to 8 s more for a page, and writes a row; such a checkpoint counts as open until all shards are upgraded and have answered, and while its host runs any volume whose last checkpoint was then deleted or squashed.
- **Found by:** the second reviewer of the fix for a stale host that displaced an open volume

## How it showed

A volume confirms X and then a later checkpoint, both before the nodes' upgrade. Somebody deletes all those after X. A stale host opens the sandbox again, and `--keep-last` deletes X, although the volume is open.
It was enough for the later ones to have an expiry, or other labels.
By reading, the same goes for the copy of a last checkpoint of format 8, if the volume makes its next one in the middle of that squash.

## What caused it

The earlier version recorded nothing when the volume released its hold on X. Only the later snapshots show that the volume is open.

## How it was fixed

Before a shard first describes such a checkpoint, to a listing or to a squash, all shards search its publisher's holds (`internal/catalog/policy/search.go`). A hold on a layer that was published later may be the volume's:

- if it has the same writer, or if its snapshot is deleted and nothing says whose it was;
- for a writer that has not named itself, also if its snapshot is deleted, or has the same labels, or descends from the checkpoint.

Each such hold gets a writer's row, and becomes a [successor](a-release-can-be-taken-for-a-close.md) of the checkpoint. The rows then follow the volume's moves, its close and its fence as for any other. Until the search has succeeded, the checkpoint counts as open.

If the volume has merged its chain and its later checkpoints are deleted, the rows are those of a host that has closed the sandbox and uploaded for another. The checkpoint is then kept, since that only delays a deletion.

The deletion of a later checkpoint could have handed its writer on instead. That would have missed deletions from before the upgrade, and checkpoints that are outside the rule.

The squash of a checkpoint of format 8 in the middle of which the volume goes on was not tested. [The search could also come too late.](a-volume-can-close-before-it-is-searched-for.md)
