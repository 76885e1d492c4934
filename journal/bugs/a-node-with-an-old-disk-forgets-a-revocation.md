# A node with an old disk forgets a revocation

- **Bugs:** forgotten-revocation
- **Status:** open
- **Tests:** `TestANodeWithAnOldDiskServesNoCredentialWhoseRevocationItKnew` in `internal/server/auth`
- **Cost:** Less than a loss or a wrong answer: after three faults together, a revoked credential is served until the store or another node is back.

## How it showed

Two of three nodes knew of a revocation, so it was confirmed. One of them then came back with an older disk, and reached neither the store nor the other. It made a majority with the third node, and served the credential.

## What caused it

[A majority that has lost the store](a-node-without-the-store-served-revoked-keys.md) trusts its nodes' files. The third node must also have been cut off from the store and the other two ever since the revocation.

## Why it is open

No fix was built. The two nodes cannot tell this from an ordinary restart during an outage of the store, with one node down. Refusing there would stop all pins in such an outage.
Waiting for every node to be told would leave the revocation unconfirmed while any node is down, and would not help if two disks go back.
