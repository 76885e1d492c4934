# A false 404 bound a new node to the cluster before a restore

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFalse404BindsNoNewNodeToAnEarlierGeneration` in `internal/store`, `TestAFalse404LetsNoEarlierGenerationDeleteABackup` in `internal/store`
- **Cost:** One listing at a node's first start, and one before each batch of backups is deleted.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `pgdisasters`, with seed 38, a node started with an empty directory after a restore, and the store once denied `restores/1.json` to it.
The node exited at that start and at each later one, and said that its directory was of the old cluster.

## What caused it

`Find`, in `internal/store/generation.go`, takes one 404 as proof that no later restore exists. The node then records that generation in its directory.

## How it was fixed

`Find` believes the 404 only if a listing of `restores/` agrees. Otherwise it fails with an error after which a node tries again.
The pruning of backups trusted the same 404, so an old cluster could delete a backup after a restore. It now takes the listing too. The other readers of that object ask again every few seconds.

## Limits

A store that denies the object and also leaves it out of the listing cannot be told from one in which nothing was restored.

## Review

A second engineer read `Find`, `Claim`, `Supersede` and `DeleteBackups` for a false 404 at each step, and found no fault. The listing comes before the founders are compared, so its error is not the final `ErrForeign`. He ran no new test.
