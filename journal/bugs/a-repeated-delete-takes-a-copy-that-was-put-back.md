# A repeated DELETE takes a copy that was put back

- **Bugs:** repeated-delete
- **Status:** open
- **Tests:** `TestACopyOutlastsADeleteThatTheNetworkRepeats` in `test`
- **Cost:** A loss, which takes a restore, a copy that an operator puts back, and a DELETE that the node cannot know of.

## How it showed

A proxy passed a DELETE on, and the node got its answer. After a restore an operator put a copy of the object back, and a host pinned it. Then the proxy delivered the same request again.

## What caused it

The copy has the same key and bytes as the original, so no condition on the DELETE can tell them apart. The node had an answer to every request that it had sent, and took the layer off [its list](a-late-delete-of-the-old-history-took-a-new-snapshot.md).
The same holds for a deposed leader that is frozen for over 20 minutes just before it signs a DELETE, and beyond 50,000 layers with unanswered DELETEs in 20 minutes.

## How it could be fixed

We made the list keep layers whose DELETEs got no answer, which ended the cases that a node can see, but not this one. Keeping every deleted layer for 20 minutes would take 120 million entries at 100,000 deletions a second.
It would also end if each recovery granted nothing for 20 minutes, which we judged too long an outage. A copy that is put back under a key of its own would end it without waiting, but needs a new format.

## What is left

Until then, put a copy back only 20 minutes after the old history is off.
