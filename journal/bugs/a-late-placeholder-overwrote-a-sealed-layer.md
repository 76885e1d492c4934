# A late placeholder overwrote a sealed layer

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestALatePutHarmsNoSnapshotIfTheStoreIgnoresItsCondition` in `test`
- **Cost:** Of two minor bugs of quotas, S6 is open again, and S19 needed another fix. No release had placeholders.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

In a namespace with a quota, a snapshot was published. The first PUT for its layer's key then arrived again, at a store that no longer enforced `If-None-Match`. The layer was left with 16 random bytes.

The same was seen on Ceph 16, with the store's client alone. It refused the repeated PUT with 412, and carried it out once versioning had been turned on.
The real bytes are then a noncurrent version, which the lifecycle rule that the guide recommends for such a bucket would expire.

## What caused it

To make [an upload's URL end with its layer](a-deleted-layer-can-be-uploaded-again.md), the node created each object as a placeholder, and the URL could only replace that.
So a layer's key was sent two different contents, and only the store's condition kept them in order. The node checked that the store enforced conditions before it sent the PUT, which says nothing about when the PUT arrives.

By reading, there were two more risks. A tool that copies a bucket and skips the objects that it has would keep the placeholder. And a stale read of a sealed layer would count as damage, where a false 404 is only retried.

## How it was fixed

The placeholders were removed. Once more, a layer's key is only ever sent the layer's own bytes, so no order of PUTs can harm it (I4).

They could not be mended, because a node cannot recall a request that it has sent, or know that no proxy will repeat it.

## Review

A second engineer compared the removal with the commit that it undoes, and searched the tree for placeholders. Nothing was left behind.
