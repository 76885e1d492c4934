# A repeated DELETE takes a copy that was put back

- **Bugs:** repeated-delete
- **Status:** open
- **Tests:** `TestAllLayersOfALargeDeletionStayListed` in `internal/collector`
- **Cost:** A loss, which takes over 25,000 deletions on a shard in 20 minutes, a restore, a copy that an operator puts back against the runbook, and a DELETE that the network repeats.

## How it showed

A proxy passed a DELETE on, and the node got its answer. After a restore an operator put a copy of the object back, and a host pinned it. Then the proxy delivered the same request again.

## What caused it

The copy has the same key and bytes as the original, so no condition on the DELETE can tell them apart. The node had an answer to every request that it had sent, and took the layer off [its list](a-late-delete-of-the-old-history-took-a-new-snapshot.md).

## How it could be fixed

Every deleted layer now stays listed for 20 minutes, whether or not its DELETE was answered. That ends the case above, and `TestACopyOutlastsADeleteThatTheNetworkRepeats` passes.
But the list is one object that is written every second, so it has room for only 25,000 such layers, and for 50,000 whose DELETEs got no answer.

Two fixes for the rest have not been built. The list could be written in segments that expire, which at 100,000 deletions a second makes a recovery read 120 million entries.
Or a copy could be put back under a key of its own, which needs a new format.

## What is left

A layer for which the list had no room is not protected. Nor is one whose deposed leader is frozen for over 20 minutes just before it signs the DELETE.
In both cases it is safe to put a copy back 20 minutes after the old history is off.
