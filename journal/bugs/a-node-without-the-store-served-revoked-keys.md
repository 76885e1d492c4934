# A node without the store served revoked keys

- **Bugs:** F3
- **Status:** fixed
- **Tests:** `TestANodeWithoutTheStoreRefusesRevokedKeys` in `test`, `TestANodeWithoutTheStoreServesOnlyWithAMajority`, `TestARevocationIsConfirmedOnlyOnceNoMajorityLacksIt` and `TestARevocationReachesTheStoreOnceThatIsBack` in `internal/server/auth`
- **Cost:** With TLS, a node that reaches neither the store nor a majority of the nodes answers `unavailable` to all but renewals of URLs, status and revocations. While most nodes are out of reach, a revocation is stored but not confirmed.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Eight seconds after a key was revoked, it deleted a snapshot through a node that could not reach the store. A node with an old disk also served a key whose revocation it had confirmed before.

## What caused it

A node learnt of revocations only from the bucket, and otherwise trusted its own file, however old. It did not even remember a revocation that it had failed to store.

## How it was fixed

While the bucket does not answer, a node merges its peers' lists. The list only grows, so any union is safe. If neither the bucket nor a majority of the nodes has confirmed the list
for six seconds, the node answers `unavailable`. Renewals of URLs are exempt, so that VMs go on reading. A node that is told of a revocation refuses the credential at once, whatever the bucket says, and stores the revocation once it can.

A revocation is confirmed only once the bucket has it, and at least half of the nodes have been told. So every majority that serves without the store includes a node that knows it.
Before that was added, a majority that was cut off from the store and from one node went on serving a credential whose revocation that node had confirmed.

## Review

A second engineer found that a revocation which was sent while the store was down never reached it. One node then showed the credential as revoked, while any node that had not been told accepted it. That is fixed.

A later review read the telling of peers, also beside nodes of the previous version, and found no fault. It showed that [a node with an old disk](a-node-with-an-old-disk-forgets-a-revocation.md) could still break the promise.
