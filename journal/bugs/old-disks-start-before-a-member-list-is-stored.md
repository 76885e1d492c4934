# Old disks start a second history if the shard has never stored a member list

- **Bugs:** no-stored-list
- **Status:** open
- **Tests:** `TestOldDisksStartNoSecondHistoryWithoutAStoredList` in `internal/engine/raft`
- **Cost:** Loss of the commits since a move, if an earlier version made the move and this version first starts on disks from before it; the ownership record stops the shard from answering.

## How it showed
This is what remains of [the outdated member list](an-outdated-member-list-starts-a-second-history.md). An earlier version has moved a shard. Before any leader of this version has stored its list,
all the former voters return with disks from before the move, and reach no node that knows better. They start the shard, and may overwrite the real replicas when the nodes meet.

The same holds if both `members/SHARD.json` and `listed/SHARD` are deleted while the shard is down, or if the store denies both and leaves the list out of a listing, all at once.

## What caused it
With no list in the bucket, the start gate knows only what the disks do.

## What was tried
A cold start was made to wait whenever the shard has an ownership record and no list. That stops the old disks, but also every upgrade that includes a cold start, as each one of a single node does.
It would also stop a new cluster that crashes between its first record and its first list, which must start by itself.

## What is left
No fix can be complete. Earlier versions moved shards while the bucket was down. The old disks and the bucket are then exactly those of a plain restart, which must start.

Where the real history has written its ownership record since, the record does differ. But a shard judges that by its committed rows, and so only after it has elected a leader, which is what does the harm.
A gate that replays the log without committing, and compares the result with the record, was not built.
