# A released hold still reads

- **Status:** fixed after an accepted loss, and for an admin's release while the bucket works
- **Tests:** `TestAnUnrelatedLossGivesAReleasedHoldNoMoreAccess`, `TestAReleasedHoldGetsNoURLsWhileItsShardIsDown` and `TestASalvageGivesAReleasedHoldNoMoreAccess` in `test`; `TestAWithdrawalStaysUntilItIsOld` in `internal/store`; `TestAFencedHoldGetsNoURLsWhileItsShardIsDown` in `test` is expected to fail
- **Cost:** `GetHoldRequest` has a new field, which nodes set. Each renewal checks its proof. While its shard is down it also costs a GET, for which it waits up to 0.4 s. An admin's release with no ticket reads one more row, and costs a PUT if the hold came from a grant.
- **Found by:** A model that tested cb26539d.

## How it showed

An operator released a host's hold. After `gc accept-loss` for an unrelated layer, the hold's proof got fresh URLs, and a new hold with no grant. While the shard was down, it got fresh URLs too.

## What caused it

Accepting a loss ends the holds on the layers that it drops, and their VMs may read on until deletion resumes. The shard treated that pause like the one after a salvage, in which any hold with no row may have been lost.

## How it was fixed

In that pause a hold counts as lost only if its layer was dropped. The proof says which layer that is. The shard is never sent a renewal's proof, so the node that takes the call checks it and sends the layer, in place of any that the caller has stated.
A call with no proof is still told that the hold is in doubt, which gives it nothing.

A row for each dropped hold would do too. It was not built, because the rows would need a sweep at the resume, and a pause from before the upgrade would have none.

## Why the URLs seemed beyond a fix

A holder reads on while its shard is down, through any node. Take a node that has no replica of the shard, and reaches none. Whether the hold is in force or was released a moment before the outage, that node has the same state and gets the same request.
It must answer the first, so it answers the second. These ways to tell it cost more than the hole:

- A release could wait until every node knows of it. Then one dead node stops all releases, and every node keeps a week of the whole cluster's.
- Nodes could be told without waiting, or look at their own replica. The host chooses the node, and would ask one that does not know.
- The node could load the shard's log from the bucket. That is a whole recovery's memory, on every node, for every shard that is down.
- A shorter proof shortens the hole and the outage that a VM survives by the same time.

## Withdrawals

That argument missed two things. Nodes share the bucket. And nearly all releases are a host's own, which take nothing from it against its will, since it could have kept the hold.
Only an admin can release another's hold, and that ends an access only if the hold came from a grant. Such releases are rare, so each can have an object in the bucket.

The shard writes that object before it releases the hold, so a release that is repeated after a failover cannot skip it. A node reads it before it answers on a proof,
and a salvaged shard reads it before it replaces a lost hold. If the release then fails and the admin gives up, the hold stays in force without its proofs.

The list of revoked credentials would have spread the news without the bucket too. It was not used, because it only grows, and each node lists it every 2 s.

## What is left

- A node that cannot reach the bucket answers on the proof, since VMs must read on through such a node.
- A release goes on with a warning in the log if the bucket takes no write within a second. In a full bucket, it may be what makes room.
- A fence writes no such object, and neither does a host's own release.

The host gets only bytes that it was allowed to read, and could have copied. Revoking its credential ends the access.
