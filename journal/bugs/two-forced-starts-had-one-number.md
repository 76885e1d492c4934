# Two forced starts had one number, and the earlier undid the later

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestTheLaterOfTwoForcedStartsHolds`, `TestTwoForcedStartsWithoutTheBucketDeleteNoHistory` in `internal/engine/raft`
- **Cost:** Each forced start stores one small object in the first bucket, and waits up to 2 s for that.

## How it showed
A shard was forced to start from A. Then A died, B and C came back, and the shard was forced again from B. When A returned, its history replaced B's.
The commits since the second start were gone, and the files that had them were deleted.

## What caused it
A forced start took the next number that the nodes in reach knew of, so both took the same. Member lists with one number are ordered by their index, and A's log was the longer.
To B and C that looked like an ordinary removal.

## How it was fixed
A forced start claims its number in the bucket, which is the only thing that both histories share. A replica that is removed by a list of the same number, with no voter in common, keeps its files as `given-up-…`.

## What is left
A start must be possible while the bucket is out of reach. If either start was made then, or by the previous version, the two can still have one number, and either may win.
The loser's files are kept, and the node logs a warning when it cannot claim.
