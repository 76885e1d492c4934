# The Go SDK mishandled two answers about squashes

- **Bugs:** R13, R10
- **Status:** fixed
- **Tests:** `TestDeleteSnapshotSaysThatTheDataLivesOn` and `TestASquashEndsIfANameIsHiddenFromItsCaller` in `test`
- **Cost:** `Client.DeleteSnapshot` returns an error where it used to return nil.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Deleting a squashed snapshot by its old ID returned nil, while the data lived on. A tenant's squash of a snapshot that an admin had named never ended.

## What caused it

`DeleteSnapshot` dropped `replaced_by`. `Replace` took every `snapshot_named` for a name that had just been set, which it could then move.

## How it was fixed

`DeleteSnapshot` returns a `*ReplacedError` with the copy's ID, which the command line uses too. The other SDKs already return the reply.
`Replace` tries ten times, with pauses. It then deletes its copy, in favour of the original, unless the copy has a name.

## Review

A second engineer read each way in which `Replace` withdraws its copy, and found none that deletes the last of the two unless somebody else has deleted the original.
