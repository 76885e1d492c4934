# A tenant could tell other tenants' snapshots from unknown IDs

- **Bugs:** S20
- **Status:** fixed
- **Tests:** `TestATenantCannotTellWhichSnapshotsExist` and `TestATenantCannotAgeATemplate` in `test`
- **Cost:** A user gets `not_found` for another tenant's snapshot, which the audit log does not record as a denial, and a host gets `not_granted` for an unknown one.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Another tenant's snapshot gave `permission_denied` or `not_granted`, and an unknown ID gave `not_found`. So tenants could count each other's snapshots.

## What caused it

Four places looked a snapshot up first, and then checked its namespace.

## How it was fixed

They all go through `grants.find`, which gives one error, with one text, for both cases. That covers reading, pinning, deleting, naming, expiring and listing names,
`replaced_by`, `copy_of`, `follows`, and a grant that names the snapshot. Layers were already alike, since only a cited hold reaches one.

A user is told `not_found`, so that a snapshot of their own which has been forgotten is answered as before. A host is told `not_granted`. What it may see depends on
the holds that it cites, and an agent that took the want of a hold for a deletion would tell its caller that a checkpoint is gone.

## Limits

A caller can still tell which holder numbers are in use, since a host must learn that a restore has forgotten its holder. A holder belongs to no namespace, and the numbers
are issued in order, so registering tells as much. The serial numbers in a tenant's own IDs likewise show how busy a shard is, but not with what or for whom.

## Review

A second engineer read each place where the Go SDK, the agent and the commands act on `not_found`, and found none that drops data for a denial. `rm` calls another tenant's snapshot "gone already" in its plan, and then gets `not_found`.
The repeat of a deletion skips the check of `replaced_by`, so that case was added to the test, and reveals nothing. The changed tests of access still demand a refusal for every case but a foreign `follows`, whose harmlessness has its own test.
