# A stolen host's empty uploads keep its tenant's quota full

- **Bugs:** S19
- **Status:** open
- **Tests:** `TestAStolenHostDoesNotKeepItsTenantsQuotaFull` in `test`
- **Cost:** Less than a loss or a wrong answer: the tenant's checkpoints are refused for an hour, or until an admin raises its quota.

## How it showed

A stolen host declared layers until its tenant's quota was full. After it was revoked and fenced, the tenant's other host still could not checkpoint.

## What caused it

An abandoned upload counts for an hour, because its URL still works.

## Why it is open

A fix was built, and undone because [it could destroy a snapshot](a-late-placeholder-overwrote-a-sealed-layer.md). It ended each URL with its layer, so that the room could be given back at once.

An operator's fence could end the counting, but a host's fence of itself must not. That has not been tried. `quota set --host-default --bytes` bounds what one host can take.
