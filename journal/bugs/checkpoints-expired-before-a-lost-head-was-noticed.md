# A sandbox's checkpoints expired before the loss of its head was noticed

- **Status:** open. The fix and the tests below are only in [a patch that is not yet merged](../../lab/alternatives/wait-for-reported-layers.patch).
- **Tests:** `TestACheckpointOutlivesItsExpiryWhileNobodyKnowsThatTheHeadIsDamaged` in `test`
- **Cost:** Each batch of deletions reads the layers that the head has and the doomed checkpoints lack, and the ends of the others. `prune` does so for each checkpoint. Checkpoints outlive their expiry while the store is silent.
- **Found by:** A model, while fixing [the case of a known loss](a-rule-emptied-a-sandbox-with-a-lost-head.md).

## How it showed

A bit of a head's layer was flipped. The earlier checkpoint then expired, and nothing was left to roll back to.

## What caused it

Only deletions in favour of successors read what they kept. Expiries and rules by age relied on the head without reading it.

## How it was fixed

They now give the head the check that a successor gets (`headProblems`), and so does `prune`. Reading only the ends of objects would be cheaper, but would miss a flipped bit.
