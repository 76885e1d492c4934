# The addresses of most nodes come to lead to a copy of the bucket

- **Bugs:** redirected-bucket
- **Status:** open, and an assumption of the guarantees
- **Tests:** `TestACopyThatEveryNodeComesToHaveGetsNoLayers` in `internal/store`, marked as expected to fail
- **Cost:** A loss if the copy is then given up, outside what the guarantees assume.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

The addresses of all running nodes were made to lead to a copy that had the latest ownership records. They went on sealing layers, which only the copy then had.

## What caused it

[A layer is sealed only once other nodes have found it](an-address-comes-to-lead-to-a-copy-of-the-bucket.md). That shows nothing if those nodes have the copy too, or if no other node can look.

## Why it cannot be fixed

If every address changes, which includes that of a single node, the nodes get exactly the answers that they would get had the store moved to new servers with all its data. They must go on then.
The two cases differ only in which bucket the operator means to keep.

If the nodes that still have the original are down, cut off or unable to reach it, the others see what they would see had only those nodes failed. They must go on then too (P6).
That includes a node that takes more than 3 s to answer, and one that has found its store unusable and has not yet polled it with success. A longer wait would only move that line.
A late denial stops further seals, but not those before it. And if a record has counted as written by then, the nodes that have the original take it for the copy.
And if at least as many running nodes have the copy as have the original, nothing tells them that theirs is the wrong one.
They see what they would see had the others' addresses changed instead, and then they must go on, because unfit nodes may not stop the rest (P6). `status` does report that case, as `bucket_differs`.

Nothing is lost until somebody gives the copy up. But `status` may report nothing, and an operator would not know that the copy has snapshots of its own. So this is listed as a bug, although no node can prevent it.

## Review

A second engineer ended the last case that had a fix: three nodes of a large cluster could vouch for each other, and now only a majority can.
The proof lacked the reason why nodes that see a disagreement may not all stop, which has been added.

Since then, a majority has given way to [a committee](../witness-committee.md). Three nodes in two zones can again vouch for each other, but only until one of them draws a witness that has the original.

## How it ended

No design can close it, since the nodes get the same bytes as after a deliberate move. Its test can never pass. It was removed for that reason, and is back because every open bug has one.

## A second look

A model that tested cb26539d showed it on real processes: six snapshots were confirmed into the copy, and `status` said that all was well.

Take two runs. In both, the store's directory is copied while its gateway holds requests, and the gateway then sends everything to the copy. In the first the operator later destroys the original, as after a failover.
In the second the operator destroys the copy. Until then the nodes get the same bytes from the same address in both, so they confirm in both or in neither.
A third run, in which the store only pauses, gives them those bytes too. A node that confirms nothing there is of no use.

| Option | Why it does not close it |
|---|---|
| A nonce or a lease in the bucket | The copy has it. |
| Pinning the store's address or certificate | Behind a gateway neither changes, and healthy stores change both. |
| Watching the time of the bucket's marker | It would notice a copy that was made through the S3 API, but not one that keeps times, as this one did. [It was built later.](#an-attempt) |
| Reading from the original too | No address leads there. |

What can be saved is the way out, and [its runbook was wrong](a-runbook-salvaged-the-wrong-log.md).

## An attempt

[`marker-date.patch`](../../lab/alternatives/marker-date.patch) has each seal read the marker's date, and refuse if that is not the one which the node first saw. It needs nothing new in the protocol or the bucket.
Its test runs three nodes on buckets in memory, and changes all their addresses at once.

| The address leads to | Layers are sealed |
|---|---|
| A copy with new dates | No |
| A copy that keeps dates, as in the run on real processes | **Yes, so the bug is left** |
| The original, whose marker has a new date | **No, on any node, and still none an hour later** |
| The original | Yes |

It was not kept. The marked test still fails with it. And a store that changes a date, as when its files are moved, would stop every save until all nodes are restarted. It also costs each seal another round trip.
