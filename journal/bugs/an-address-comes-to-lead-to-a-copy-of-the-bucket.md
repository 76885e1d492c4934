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

Nodes now [compare their buckets again](nodes-used-different-buckets.md) every 15 s, which stops the node at its next turn if most others still have the original. That leaves those seconds, and clusters of two nodes.
A comparison before each seal would not close it either, since the address can change between any two requests.

## What is left

Snapshots that are confirmed in those seconds are only in the copy.
