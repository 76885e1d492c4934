# A stolen host's empty uploads kept its tenant's quota full

- **Bugs:** S19
- **Status:** fixed
- **Tests:** `TestAStolenHostDoesNotKeepItsTenantsQuotaFull` in `test`
- **Cost:** For five minutes after a revocation, the thief can still store what it had declared, and that is charged to nobody until the next scan deletes it.

## How it showed

A stolen host declared layers until its tenant's quota was full. After it was revoked and fenced, the tenant's other host still could not checkpoint.

## What caused it

An abandoned upload counted for an hour after its deletion, because its URL still worked.

## How it was fixed

Under a quota, [a layer's deletion now waits for its URLs](a-deleted-layer-can-be-uploaded-again.md), so the namespace is refunded at the deletion.
The record of a URL names the credential that asked for it, and the collector does not wait for a revoked one. Only an admin can revoke, so a host that fences itself or reboots gains nothing.

The host's own account is still charged for the hour, which bounds a loop of adding and abandoning. The test failed without the fix, both for a limit on bytes and for one on open uploads.

## What is left

Uploads that were abandoned and deleted before the namespace had a limit, or under an older version, count for the rest of their hour.
A thief whose API key is ended only by the revocation of its root key is waited for, for at most five minutes.
