# A released hold still reads

- **Status:** fixed after an accepted loss; open while the hold's shard is down
- **Tests:** `TestAnUnrelatedLossGivesAReleasedHoldNoMoreAccess` in `test`; `TestAReleasedHoldGetsNoURLsWhileItsShardIsDown` in `test`, which is expected to fail
- **Cost:** `GetHoldRequest` has a new field, which nodes set. Each renewal checks its proof.
- **Found by:** A model that tested cb26539d.

## How it showed

An operator released a host's hold. After `gc accept-loss` for an unrelated layer, the hold's proof got fresh URLs, and a new hold with no grant. While the shard was down, it got fresh URLs too.

## What caused it

Accepting a loss ends the holds on the layers that it drops, and their VMs may read on until deletion resumes. The shard treated that pause like the one after a salvage, in which any hold with no row may have been lost.

## How it was fixed

In that pause a hold counts as lost only if its layer was dropped. The proof says which layer that is. The shard is never sent a renewal's proof, so the node that takes the call checks it and sends the layer, in place of any that the caller has stated.
A call with no proof is still told that the hold is in doubt, which gives it nothing.

A row for each dropped hold would do too. It was not built, because the rows would need a sweep at the resume, and a pause from before the upgrade would have none.

## Why the URLs stay open

A holder reads on while its shard is down, through any node. Take a node that has no replica of the shard, and reaches none. Whether the hold is in force or was released a moment before the outage, that node has the same state and gets the same request.
It must answer the first, so it answers the second. Each way to tell it costs more than the hole:

- A release could wait until every node knows of it. Then one dead node stops all releases, and every node keeps a week of the whole cluster's.
- Nodes could be told without waiting, or look at their own replica. The host chooses the node, and would ask one that does not know.
- The node could load the shard's log from the bucket. That is a whole recovery's memory, on every node, for every shard that is down.
- A shorter proof shortens the hole and the outage that a VM survives by the same time.

The host gets only bytes that it was allowed to read, and could have copied. Revoking its credential ends the access.

After a salvage, a released hold's proof also still gets a new hold until deletion resumes. The salvage may have lost both the grant and the release, and refusing would lose a running VM's layers.
