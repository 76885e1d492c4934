# An agent could not open the indexes that it had saved

- **Status:** fixed
- **Found by:** A model that tested the agent at cb26539d.
- **Tests:** `TestAnAgentCanOpenWhatItHasSaved` in `internal/agent`, `TestEveryConfirmedCheckpointOpensOnAnIdleHost` in `internal/agent/volume`, `TestOnlyIndexesThatAMergeShrinksAreMerged` and `TestAChainThatIsAloneMayTakeThePoolsCeiling` in `layer`
- **Cost:** One open may take a quarter of `--max-memory`, where it took an eighth. A merge for indexes may copy shared layers.

## How it showed

A sandbox changed the same 1,000 tiny files before each of 34 checkpoints. The same idle agent then refused to open it.

## What caused it

Each version of a file costs 4 KiB of the pool for indexes, and merges looked only at stored bytes and depth. A chain could grow by twice the pool after each open, but was opened only if it fitted in the pool.

## How it was fixed

Writers and readers share one number, `IndexPool.Ceiling`, which is twice the pool. A chain that is alone may be opened up to it, and no checkpoint takes a chain above it.
From half of the pool on, a chain is merged if that frees a third of its cost.

Refusing checkpoints at the pool's size was not chosen, because it refuses work that was saved before. Nor was opening any chain on an idle agent, because a stranger's snapshot could then take all its memory.

## Limits

A volume whose indexes need more than the ceiling even after a merge cannot be saved until the agent is restarted with more memory. That loses nothing.
A chain that is above the ceiling already, because the limit was lowered or an earlier release grew it, is still saved, and needs a higher limit to be opened.
