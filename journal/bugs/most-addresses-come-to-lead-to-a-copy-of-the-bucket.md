# The addresses of most nodes come to lead to a copy of the bucket

- **Bugs:** redirected-bucket
- **Status:** open
- **Tests:** `TestWitnesses` in `internal/store`
- **Cost:** A loss if the copy is then given up, outside what the guarantees assume.

## How it showed

The addresses of all running nodes were made to lead to a copy that had the latest ownership records. They went on sealing layers, which only the copy then had.

## What caused it

[A layer is sealed only once other nodes have found it](an-address-comes-to-lead-to-a-copy-of-the-bucket.md). That shows nothing if those nodes have the copy too, or if no other node can look.

## Why it cannot be fixed

If every address changes, which includes that of a single node, the nodes get exactly the answers that they would get had the store moved to new servers with all its data. They must go on then.
The two cases differ only in which bucket the operator means to keep.

If the nodes that still have the original are down, cut off or unable to reach it, the others see what they would see had only those nodes failed. They must go on then too (P6).
And if at least as many running nodes have the copy as have the original, nothing tells them that theirs is the wrong one.

Nothing is lost until somebody gives the copy up. But `status` may report nothing, and an operator would not know that the copy has snapshots of its own. So this is listed as a bug, although no node can prevent it.

## What is left

One case could be ended, at a price that has not been paid. A seal has at most two witnesses, so in a cluster of six nodes or more, three that change together can vouch for each other
until their next comparison. Asking a majority would multiply the requests to the store by the size of the cluster.
