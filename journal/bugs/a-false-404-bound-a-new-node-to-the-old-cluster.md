# A false 404 bound a new node to the cluster before a restore

- **Bugs:** denied-restore
- **Status:** open
- **Tests:** `TestAFalse404BindsNoNewNodeToAnEarlierGeneration` in `internal/store`
- **Cost:** A node that cannot start. Nothing is lost.

## How it showed

In the promise check's configuration `pgdisasters`, with seed 38, a node started with an empty directory after a restore, and the store once denied `restores/1.json` to it.
The node exited at that start and at each later one, and said that its directory was of the old cluster.

## What caused it

`Find`, in `internal/store/generation.go`, takes one 404 as proof that no later restore exists. The node then records that generation in its directory.

## What is left

All of it. No fix has been tried. A listing of `restores/` should confirm the absence. Until then, empty that node's directory and start it again.
