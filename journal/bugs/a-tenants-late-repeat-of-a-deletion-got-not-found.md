# A tenant's late repeat of a deletion got `not_found`

- **Status:** fixed
- **Tests:** `TestATenantMayRepeatADeletionThatIsForgotten` and `TestATenantCannotTellWhichSnapshotsExist` in `test`
- **Cost:** A tenant's deletion of a wrong ID, or of a snapshot that it may not read, gets `unknown` and no error. The snapshot stays.
- **Found by:** A model that tested cb26539d.

## How it showed

A tenant deleted a snapshot, and repeated that after the tombstone was forgotten. It got `not_found`, where an admin's repeat succeeded.

## What caused it

A tenant must not learn which IDs are other tenants' snapshots, so those and unknown IDs got the same error. A forgotten snapshot is an unknown ID.

## How it was fixed

Both still get the same answer, which is now the admin's: a success with `unknown`, and no change. It waits for the bucket like any deletion, since a deposed group lacks the later snapshots.

Refusing only the foreign IDs would let a tenant count others' snapshots. Remembering each forgotten snapshot's namespace would keep a row for ever. Neither was built.
