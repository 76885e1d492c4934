# A stolen host's empty uploads keep its tenant's quota full

- **Bugs:** S19
- **Status:** open
- **Tests:** `TestAStolenHostDoesNotKeepItsTenantsQuotaFull` in `test`
- **Cost:** None.

## How it showed

A stolen host declared layers until its tenant's quota was full. After it was revoked and fenced, the tenant's other host still could not checkpoint.

## What caused it

An abandoned upload counts for an hour, because its URL still works.

## How it could be fixed

No fix has been tried. An operator's fence could end the counting, but a host's fence of itself must not.
