# A tenant can tell other tenants' snapshots from unknown IDs

- **Bugs:** S20
- **Status:** open
- **Tests:** `TestATenantCannotTellWhichSnapshotsExist` in `test`
- **Cost:** None.

## How it showed

Another tenant's snapshot gives `permission_denied` or `not_granted`, and an unknown ID gives `not_found`. So tenants can count each other's snapshots.

## What caused it

The snapshot is looked up first, and then its namespace is checked.

## How it could be fixed

No fix has been tried. One reason for both would do, though the serial numbers in a tenant's own IDs reveal nearly as much.
