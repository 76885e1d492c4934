# An address comes to lead to a copy of the bucket

- **Bugs:** redirected-bucket
- **Status:** open
- **Tests:** `TestNodesCompareTheirBuckets` in `internal/store`
- **Cost:** A loss if the copy is then given up, outside what the guarantees assume.

## How it showed

The address of a running node was made to lead to a copy that had the latest ownership records, as DNS could. The node went on allowing uploads, which only the copy then had.

## What caused it

Such a copy answers every request as the original would, so a node alone cannot tell them apart.

## How it could be fixed

Nodes now [compare their buckets again](nodes-used-different-buckets.md) every 15 s. A node stops at its next turn if most of the others that are at work differ from it. If there are only two, at least one stops.

No fix is possible for a cluster of one node, or if every node's address changes at once. That is just how a finished move to another store looks, which must be allowed.
If only some addresses change, a peer could look for each layer in its own bucket before the layer is sealed. That has not been built. Every publish would wait for a second node.

## What is left

Snapshots that are confirmed in those seconds are only in the copy.
