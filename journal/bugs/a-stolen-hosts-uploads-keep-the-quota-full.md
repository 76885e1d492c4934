# A stolen host's empty uploads kept its tenant's quota full

- **Bugs:** S19
- **Status:** fixed
- **Tests:** `TestAStolenHostDoesNotKeepItsTenantsQuotaFull` in `test`, `TestLingeringUsageEndsOnceWithItsRevokedCredential` in `internal/catalog/tenants`
- **Cost:** With TLS, an open layer's row has its credential's ID. For the rest of its URLs' hour, a revoked thief can store what it had declared, and that is charged to nobody until the next scan deletes it.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A stolen host declared layers until its tenant's quota was full. After it was revoked and fenced, the tenant's other host still could not checkpoint.

## What caused it

An abandoned upload counted for an hour after its deletion, because its URL still worked.

## How it was fixed

A layer that is not sealed remembers the credential that added it, and so does the row that keeps it counting. Every two seconds the collector looks through those rows, and ends the ones whose credential is revoked.
Only an admin can revoke, so a host that fences itself or reboots gains nothing. Nothing changes for a credential that is not revoked.

The test failed without the collector's task, both for a limit on bytes and for one on open uploads.

## Limits

Uploads that an older version added count for their whole hour. So do those of an API key that is ended only by the revocation of its root key, unless the key itself is revoked too.

## Review

Two earlier fixes were undone, because one [could destroy a snapshot](a-late-placeholder-overwrote-a-sealed-layer.md) and the other [refused honest uploads](short-upload-urls-refused-honest-tenants.md). The engineer who showed the second fault wrote this fix.
