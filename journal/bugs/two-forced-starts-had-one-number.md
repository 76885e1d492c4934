# Two forced starts had one number, and the earlier undid the later

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheLaterOfTwoForcedStartsHolds`, `TestNoStartIsForcedWithoutTheBucket`, `TestTwoForcedStartsByAnEarlierVersionDeleteNoHistory` in `internal/engine/raft`, `TestAForcedStartPausesWhateverFollows` in `test`
- **Cost:** Each forced start stores one small object in the first bucket, and is refused if it cannot; its number is now 1000 or more.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed
A shard was forced to start from A. Then A died, B and C came back, and the shard was forced again from B. When A returned, its history replaced B's.
The commits since the second start were gone, and the files that had them were deleted.

## What caused it
A forced start took the next number that the nodes in reach knew of, so both took the same. Member lists with one number are ordered by their index, and A's log was the longer.
To B and C that looked like an ordinary removal.

## How it was fixed
A forced start claims its number in the bucket, which is the only thing that both histories share. A replica that is removed by a list of the same number, with no voter in common, keeps its files as `given-up-…`.

At first a start went on if it could not claim. That gained nothing, because a forced shard answers nothing until it has written to every bucket, so it is now refused.
The refusal showed that a survivor which had been restarted could never claim: it had no peer with which to compare its buckets, and so wrote nothing. A claim no longer waits for that.
Claims begin at 1000, so a new start also outranks one that an earlier version made with no claim.

## Limits
Two starts that earlier versions have both made with no claim may still have one number, since nothing has recorded which came later. Either may win, and the loser's files are kept.
If the earlier wins, it finds the later one's ownership record, and stops.

## Review
A second engineer read the claim and the tests that it changed, and found no two claimed starts with one number. `TestAForcedStartPausesWhateverFollows` still crashes the node before it can write any record, and now checks the refusal too.
