# Under TLS, a host that a restore had forgotten could never save its volumes

- **Bugs:** V15
- **Status:** fixed
- **Tests:** `TestVolumesOutliveARestoreThatLosesTheirHolder` and `TestVolumesOutliveARestoreOfTheCatalog` in `internal/agent`, `TestTheHoldsOfAForgottenHolderAllowNothing` in `internal/server/auth`
- **Cost:** A host that acts as a holder which does not exist now gets `not_found`, and no longer `permission_denied`.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A host booted after the backup was taken. After the restore, all its agent's calls got `permission_denied`, no checkpoint succeeded, and its volumes had no holds when deletion resumed.

## What caused it

`Guard.ownHolder` took a holder that does not exist for another host's. The agent registers again only on `not_found`.

## How it was fixed

A holder with no host is now `not_found`. Its holds need more care, because a forced start of shard 0 can forget a holder whose holds on other shards are alive, and hold IDs can be guessed. So nobody may use them by their IDs alone:

- A request that cites one goes on without it. A volume keeps citing its lost hold, and a refusal there would be taken for a lost layer.
- `GetHold` needs the hold's proof.
- `Release` and `FenceHost` are still denied. The Go SDK gives up such a release once `GetHold` has said `not_found`.

## Limits

If a forced start forgets a holder under TLS, its surviving holds stay until an operator fences it, as those of any dead holder do. `tidemark holders` lists it with no host.

## Review

A second engineer read the rules and the changed tests, which are as strict as before, and ran both tests of restores repeatedly on a busy machine without a failure.
