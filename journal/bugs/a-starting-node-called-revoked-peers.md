# A starting node called revoked peers

- **Status:** fixed
- **Tests:** `TestAStartingNodeCallsNoPeerThatItKnowsToBeRevoked` in `internal/node`
- **Cost:** None known.
- **Found by:** A model that read the code.

## How it showed

Until a node had made its guard, it accepted any certificate of its authority. The check of an upgrade asks peers for their leaders before that, so a revoked node could have vouched that a shard was running. Only the unit test shows it.

## What caused it

The guard vets peers, and it needs the engine, which is opened after that check.

## How it was fixed

A node refuses the revocations that it has noted on its disk from the moment that it loads its credential. The guard takes over from there.
A revocation that was made while the node was off still counts only once the guard has read it. Waiting for that would keep a node from starting while the store is down.
