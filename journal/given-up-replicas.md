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

## Counting the groups

That skip was a guess. Two recoveries from one old head took the same number, and so did an ordinary cold start, which skips nothing. The fact that was lacking is the highest number that any claim has taken.

| Where to keep it | Verdict |
|---|---|
| An object for each number, as for blocks of serials | A claim that keeps failing would add one each second, and finding the highest takes a listing. |
| The names of the log's objects | A group may ship nothing but heads, and old objects are trimmed. |
| **One counter for each shard, replaced on condition** | Chosen. It adds a read and a write to each claim. |

Disks with no head also wait if the counter shows a later start than theirs. The skip stays as slack, for a bucket that goes back as a whole.

## What is left

- If the counter goes back with the head, and every disk in reach is as old, nothing is left that knows. The guarantees exclude that.
- A replica that is damaged when it returns [is kept too](bugs/a-damaged-replica-was-not-kept.md), but cannot be salvaged until it is mended.
- `salvage --disk` reads the kept files only if it is given their own path, since only an operator can choose between two histories. A first try read only their rows, which after a kill lacked the last commits.
