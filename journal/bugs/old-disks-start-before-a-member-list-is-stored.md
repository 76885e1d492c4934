# Old disks start a second history if a move has left no trace in the bucket

- **Bugs:** no-stored-list
- **Status:** fixed
- **Tests:** `TestOldDisksStartNoSecondHistoryWithoutAStoredList` in `internal/engine/raft`
- **Cost:** A replicated cluster of format 8 or 9 must be stopped cleanly before its upgrade.
- **Found by:** the reviewer of the fix for the outdated member list

## How it showed
This is what remains of [the outdated member list](an-outdated-member-list-starts-a-second-history.md). An earlier version has moved a shard, and has not replaced its ownership record since the disks were copied.
The bucket was down, or the cluster crashed within the record's period, which was 10 s in format 8 and 1 s in format 9. Before any leader of this version has stored its list,
all the former voters return with those disks, and reach no node that knows better. They start the shard, and may overwrite the real replicas when the nodes meet.

The same holds after a restore has been undone and before the takeover, since the record is then of another generation.

## What caused it
Earlier versions moved shards without telling the bucket.

## What was tried
A cold start was made to wait whenever the shard has an ownership record and no list. That stops the old disks, but also every upgrade that includes a cold start, as each one of a single node does.

A cold start now waits if [no disk has the commit that the record names](old-disks-started-under-a-later-ownership-record.md). That covers every move after which the shard wrote its record.

## Why it stayed open at first
No fix is possible for the rest. The old disks have the commit that the record names, so they and the bucket are exactly those of a cluster that crashed when the disks were copied, and never moved.
That cluster must start by itself, and nothing in reach tells the two apart.

## The fix
It need not start by itself, since the guide asks for a clean stop before such an upgrade. With no head and no member list, a cold start now waits unless the record is final, or says that every answer waits for it.
Nothing was acknowledged after such a record, so a move that it hides has nothing to lose. That also spares single nodes, whose wait had ruled out the first try.
After a crash, the operator starts and stops the earlier version once more, or vouches for the disks with `salvage --disk`.
