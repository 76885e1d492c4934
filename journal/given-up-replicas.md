# Keeping the replicas that a recovery displaces

**The problem.** Once the bucket had the log, a displaced replica's files were deleted, since the bucket has all that was acknowledged. That is false after
`recover --from-disks`, and after a load of a head that was rolled back. [A review](replaced-tests.md) found it by reading. `TestARealDiskIsKeptAfterARecoveryFromOldDisks`
and `TestARealDiskIsKeptAfterALoadOfAnOldHead` then showed it: the only copy of a shipped commit was erased. A salvage makes a new cluster, and the old nodes stop when they see that.

| Option | Verdict |
|---|---|
| Keep only files of an earlier format | What we had. It covers only upgrades. |
| Record in the claim that a group may lack commits | A load cannot know that its head was rolled back. |
| Compare with how far the replica knew the log to be shipped | A restart forgets that, and followers learn it late. |
| **Keep the files whenever another group than their own displaces them** | Chosen. It covers a replica that diverges, is removed, or is replaced by a load, in any format. |

It also keeps files that nobody needs, as after every ordinary load. So a node keeps three for each shard. A full disk deletes none.

## A second bug, which the test found

The first test took its old disks from the real disk's own group. Older ones made it fail in another way, even with the files kept. With no head, the recovery took the next
number after the old disks' group, which the real history had used too.

| The old disks are behind by | When the real disk returned |
|---|---|
| One cold start | It had the new group's number, so G7 compared nothing, and it never got the recovered rows. |
| Two | It outranked the recovered group, and a leader lacked a shipped entry. |

A recovery's claim now skips 1,024 numbers. Groups are only ever compared, and G3 asks only for a higher one, so the model is unchanged. Numbers taken from the clock would
have no such limit, but a term has only 28 bits for them below those that replicas' IDs depend on.

## What is left

- Disks that are more than 1,024 cold starts behind can still repeat a number. So can two recoveries from the same old state, if neither sees the other's head or disks.
- A recovery counts as 1,025 cold starts, so the same holds for old disks from before an earlier recovery, if the head is gone too.
- A replica that is damaged when it returns, and is still a member, is rebuilt without keeping its files.
- No command reads the kept files. `salvage` should.
