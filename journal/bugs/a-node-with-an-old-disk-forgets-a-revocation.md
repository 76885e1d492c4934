# A node with an old disk forgot a revocation

- **Bugs:** forgotten-revocation
- **Status:** fixed
- **Tests:** `TestANodeWithAnOldDiskServesNoCredentialWhoseRevocationItKnew` in `internal/server/auth`, `TestANodeWithoutTheStoreServesOnlyWithAMajority` in `internal/server/auth`
- **Cost:** With TLS, while the store is down, a node that has restarted is no part of a majority until it has heard from the others; `ListRevoked` has one more field.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

Two of three nodes knew of a revocation, so it was confirmed. One of them then came back with an older disk, and reached neither the store nor the other. It made a majority with the third node, and served the credential.

## What caused it

[A majority that has lost the store](a-node-without-the-store-served-revoked-keys.md) trusted its nodes' files.

## How it was fixed

As at Raft's start gate, a node that starts is assumed to have forgotten. Its list has no vote, on itself or on its peers, until the bucket, a majority of nodes that do have votes, or all other nodes have answered it.

This had been thought to stop all pins when a node restarts while the store and another node are down. But with three nodes the start gate already stops every shard then. With more, it takes half of the nodes down or restarting at once.

The first test failed without the fix. The second demanded that a restarted node serve with one of two peers, which is this bug. It now demands that of a node that has run all along.

## What is left

[All the nodes that knew may go back at once](every-node-forgets-a-revocation.md). A node of an older version does not say that it has restarted, so it always has a vote.

## Review

A second engineer connected the guards of one to five nodes without a store, with nodes that had stayed up, restarted, gone down or were of an older version (`TestNodesServeThroughRestartsWithoutTheStore`). They serve whenever all are up, or most have stayed up.
The cost is real with four nodes: if one is down and another restarts during an outage of the store, all of them refuse pins until that node or the store is back, although some shards could answer. The replaced test keeps all its other checks, and is as strict.
