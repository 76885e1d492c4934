# A deleted layer can be uploaded again, beyond the quota

- **Bugs:** S6
- **Status:** open
- **Tests:** `TestATenantKeepsNoMoreInTheBucketThanItsQuota` in `test`
- **Cost:** Less than a loss or a wrong answer: a hostile tenant has uncharged bytes in the bucket until the next scan deletes them.

## How it showed

A tenant sealed and released layers, and sent each PUT again after its deletion. It had 10 MiB in the bucket with a quota of 1 MiB, until the next scan deleted them.

## What caused it

A create-only URL works for an hour, and works again once its object is deleted. Only layers that were never sealed go on counting for that long.

## Why it is open

A fix was built, and undone because [it could destroy a snapshot](a-late-placeholder-overwrote-a-sealed-layer.md). Under a quota, the node created each object as a placeholder, and the URL could only replace that.

Counting sealed layers for the hour would be a few lines. But a sandbox that checkpoints and merges deletes many times its own size in an hour, and its checkpoints would be refused.
Shorter lives for the URLs would narrow the gap, and have not been tried.
