# A user's late retry got `not_found`

- **Bugs:** F2
- **Status:** fixed
- **Tests:** `TestAUsersLateRetryIsNotFalselyRefused` in `test`
- **Cost:** `SetName` and `SetExpiry` have one more field, which only nodes set.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A user repeated a `SetName` or a `SetExpiry` after its snapshot had been deleted and forgotten. The call had succeeded, but the retry got `not_found`.

## What caused it

The guard looked up the snapshot's namespace before the shard had looked at the token.

## How it was fixed

If the snapshot is unknown, the guard passes the request on as a retry only. The shard gives the answer that the token already has, or refuses it. It never executes it,
because the ID may be given to another tenant's snapshot meanwhile.

## Review

A second engineer read what a caller can do by setting the new field itself. Such a request is never executed.
