# `rm` called a snapshot deleted that its credential could not read

- **Status:** fixed
- **Tests:** `TestRmDoesNotCallASnapshotDeletedThatItsKeyCannotRead` in `test`
- **Cost:** None.
- **Found by:** A model that tested the fix of [a tenant's late repeat](a-tenants-late-repeat-of-a-deletion-got-not-found.md).

## How it showed

With the credential of another namespace, `tidemark rm ID` said that the snapshot "is gone already", and then "deleted". Its JSON had `"unknown":false`. The snapshot stayed.

## What caused it

That fix answers such a deletion with `unknown` in place of `not_found`. The command had relied on the error, and did not read the field.

## How it was fixed

`rm` looks each ID up first. If that gets `not_found`, it now says "nothing to delete" with the three possible reasons, and sets `unknown`. It still exits with 0. Exiting with 3 would bring the old bug back for a script that repeats a deletion.
