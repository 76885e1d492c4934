# An outdated member list starts a second history

- **Bugs:** K23
- **Status:** open
- **Tests:** `TestAnOutdatedMemberListStartsNoSecondHistory`, `TestAListOfASecondHistoryDeletesNoFilesOfTheFirst` in `internal/engine/raft`
- **Cost:** Loss of the later commits, if a majority of disks has gone back; the ownership record stops the shard, except as in `all-disks-old`.

## How it showed
A shard has moved to other nodes. All its former voters return with disks from before the move, or with empty ones, and cannot reach any node that knows better. They start the shard from its old log.

## What caused it
The start gate polls the voters of the latest member list that anybody in reach knows of. The new voters may have joined the cluster after those disks were copied, so there is nobody else to ask.

## Why the nodes alone cannot fix it
To those nodes, this is the same as a restart of the whole cluster before the move: the same disks, and the same nodes in reach. That restart must serve by itself.
Only the bucket differs, so this is left to the catalog. The start is cold, which the test requires, and so the shard answers and deletes nothing until it has read the ownership record (I15).
A record that the real history has written since then stops it. What remains is [the case of disks that are only a second old](all-disks-of-a-replicated-shard-go-back.md).

## What was fixed
The stopped history still commits its readings of the record, and may change its members. If its list then had the higher index when the nodes met, the real replicas counted as removed, and their files were deleted.
A replica that is removed by a list with none of the voters that it knows now keeps its files as `given-up-…`. That also happens, needlessly, to a node that was down while all its shard's replicas moved.

## What is left
The second history still starts. By reading, if the real list has kept some of the nodes whose disks went back, the other replicas are overwritten or removed as any that lag, and their later commits are gone.
So turn off the nodes with old disks as soon as `status` says that another history owns the bucket.

## Review
A second engineer agrees that the disks cannot tell the two cases apart, but the bucket can, so a fix is not ruled out. A leader could store each new member list there before it removes a voter, and a cold start could wait
unless its list is at least as new. A shard could then neither move nor start cold without the bucket. Nobody has built that.
