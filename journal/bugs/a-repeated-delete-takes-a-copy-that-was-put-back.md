# A repeated DELETE took a copy that was put back

- **Bugs:** repeated-delete
- **Status:** fixed
- **Tests:** `TestAllLayersOfALargeDeletionStayListed` in `internal/collector`, `TestARecoveryHeedsEverySegmentOfTheList` in `internal/collector`, `TestARecoveryHeedsASegmentThatExpiresDuringItsScan` in `internal/collector`, `TestALayerThatIsDeletedAgainIsListedForLonger` in `internal/collector`, `TestASegmentOfTheDeleteListExpires` in `internal/store`, `TestADeleteIsDatedFromBeforeTheLastOwnershipRecord` in `test`
- **Cost:** A shard writes one more object for every 25,000 deletions and makes one more listing a minute; a recovery looks up every layer that was deleted in the last 20 minutes; and a leader that has written no ownership record for 15 minutes deletes nothing.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A proxy passed a DELETE on, and the node got its answer. After a restore an operator put a copy of the object back, and a host pinned it. Then the proxy delivered the same request again.

## What caused it

The copy has the same key and bytes as the original, so no condition on the DELETE can tell them apart. Only [the list of deletions](a-late-delete-of-the-old-history-took-a-new-snapshot.md) can,
and a layer must stay there for as long as the store accepts a DELETE of it. That failed in three ways:

- The list was one object that is written every second, so it had room for only 25,000 deleted layers.
- A signature lasts from the moment at which it is made. A deposed leader could be frozen just before that, and sign after its successor had taken the layer off the list. A fast clock made a signature last longer too.
- A layer that was deleted a second time, because an upload had landed late, left the list 20 minutes after its first deletion.

## How it was fixed

Once 25,000 deleted layers have gathered on the list, they move to a *segment*, `deleted/SHARD/TIME-RANDOM`, which is written once. The list names its segments, so that a stale listing or a false 404 hides none,
and removing the list still removes them all. A segment expires 20 minutes after its time, whichever node leads by then, and is deleted 20 minutes later. A recovery reads one segment in each step.
There is room for every layer now, so the code that remembered which DELETEs had got no answer is gone. The names come after the list's old end, so earlier versions can still read it.

Each DELETE of a layer is signed with a date from before the leader's last ownership record, by its own clock or the store's, whichever is earlier. The layer was still condemned after that date, so it stays
listed for 20 minutes more, and the store refuses the signature after 15. It no longer matters where a leader is frozen, or for how long.

A mark on the list that it had overflowed would have been less code. But a recovery would then have to wait 20 minutes on any busy shard, or tell a copy from an original by its date, which a copy may keep.

The first test was the open bug's, and failed before the fix. It now goes through the writing of the list, with failed writes and a change of leader. The last test was seen to fail without the backdating.

## Limits

A leader of an earlier version writes the list without its segments, so the fix is in force on a shard 20 minutes after an upgraded node has first led it. If a recovery's leader changes during the scan, the next one reads all the segments again.
The backdated signature has been tried only on the local store and on Ceph.

## Review

A second engineer found that a recovery read the list only at the end of its scan. So it could find a copy, a repeated DELETE could then take that, and the segment could expire before it was read.
Each leader now reads the list before it looks for any layer, and the test for that was seen to fail first. Wrong clocks, temporary credentials, stale listings and a crash between a segment and the list were checked by reading, and held. `make ceph` passes.

The replaced tests are as strict. The removed one demanded that a layer whose DELETE got no answer stays listed, which is now demanded of every layer. But the checkers of the fault tests accepted any DELETE of a segment,
and now refuse one that comes before the segment has expired. The simulation now checks that no DELETE is dated after the segment that lists its layer, and fails without the backdating.
