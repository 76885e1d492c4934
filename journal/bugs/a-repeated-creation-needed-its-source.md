# A repeated creation needed its source

- **Status:** fixed
- **Tests:** `TestASandboxesCreationIsRepeatedAfterItsSourceHasGone` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A sandbox had no checkpoint, and its source was deleted. The same `sandbox create` under a new token got `snapshot_deleted`.

## What caused it

The creation was refused before it looked at the name.

## How it was fixed

If the source is deleted or unknown, the creation succeeds for a sandbox that has no checkpoint and has that very snapshot as its head. Whoever may create the sandbox may read it, so this reveals nothing.

## Forks

A repeated fork was still refused once its original was deleted, because it did not record that original.

Until its first checkpoint, its row now has the original's ID and the name that the caller gave. A creation whose source is gone is compared with those. The Go SDK and the command line send a name that no longer resolves, which takes one more call.
Looking the original up in the trash would have needed no new field, but would have worked for only 30 minutes. `TestAForkIsRepeatedAfterItsOriginalHasGone` shows it.

A fork that cb26539d made has no such record.

The first version did the same for a snapshot's removed name. `TestACreationIsRepeatedAfterItsTemplatesNameHasMoved` showed that to be wrong: the name may have moved first, and the sandbox is then not what the request would have made.
