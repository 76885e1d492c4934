# Rules deleted the last whole checkpoints of a sandbox whose head was lost, and no tool named it

- **Status:** fixed
- **Tests:** `TestASandboxWithALostHeadIsNamedAndKeepsItsCheckpoints` in `test`
- **Cost:** A flag and an index in format 12. Two more reads for each earlier checkpoint that is listed or deleted.
- **Found by:** A tester (a model).

## How it showed

The store lost a sandbox's newest layer. After `gc accept-loss` and `gc resume`, `status` said that all was well, and a rule by age deleted every checkpoint to which the sandbox could have been rolled back.

## What caused it

Retention spared only the head, and the drop deleted the head without recording that. `gc resume --alarm` led to the same loss with no drop.

## How it was fixed

`LifespanOf` spares every checkpoint while the head is gone, or its shard knows a layer of it to be missing. The drop marks the sandbox as `Lost`, so `status` and `gc accept-loss` name it until its next checkpoint or its deletion. A salvage names it too.

Two options were not built. Rolling back by itself would let a VM start from older files with nobody's consent. Sparing only the newest whole checkpoint would choose for the user.

[A loss that nobody has noticed](checkpoints-expired-before-a-lost-head-was-noticed.md) was fixed later.

What is left: only `fsck` names a sandbox whose head an earlier version gave up, although its checkpoints are spared. `why` still names only the snapshot.
