# A shortage was taken for damage

- **Status:** fixed
- **Tests:** `TestALackOfDescriptorsIsNoHole` and `TestALackOfDescriptorsDoesNotShortenTheLog` in `internal/engine/raft/raftlog`, `TestAFileThatIsRecycledWithNoDescriptorLeftIsNotTakenForLost` in `internal/engine/raft/wal`. The other cases have none.

## How it showed

A reader once said "damaged header" after its process had run out of descriptors. That run's log was not kept.

## What was found

Only the Raft log and the checkpoint have that message, and both give it only for bytes that were read without an error. No way from a shortage to it was found, so **that report is unexplained.**
Layers and the bucket's log are called corrupt only for their bytes too. But reading the code found these:

| Where | A local error was taken for | What followed |
|---|---|---|
| A salvage, reading its copy of a disk | An unreadable replica | It went on with an older version of the shard, and said so. |
| Recycling a file of the write-ahead log | A lost file, since the note that expects it could not be removed | After a crash, all of the node's replicas were doubted. |
| Beginning a stream, if the last sync failed | Lost writes | That replica was doubted. |
| Reading an old segment for the shipper | A hole in the log | A new lineage, and a new base. |
| Importing a layer of format 4 | A malformed layer | Its snapshots were left out. |
| An agent's start | A lost directory of volumes | Advice to remove its notes. |

## How it was fixed

Package `shortage` names those errors once, and such a call now fails and can be repeated. The write-ahead log keeps a file that it still expects, and registers a stream before it writes the files that closing must remove.

## A second search

A model read the write-ahead log and the Raft log again, for a failed open that leaves a gap in a segment, and found none. It then appended to a log, shortened it and reopened it for 90 s, while the
limit on descriptors fell to 0 for up to 3 ms about every 30 ms. In 154,707 entries, no reopening failed for any other reason, and no confirmed entry was lost. The checkpoint's reader was not tried. **The report is still unexplained.**

That reading found two more places, which now fail and are repeated:

| Where | A shortage was taken for | What followed |
|---|---|---|
| Loading an old segment for a follower | A damaged segment | The log forgot it and all before it. The follower was rebuilt, and the shipper could meet a hole. |
| Looking up an old entry's term after a regroup | An absent entry | A replica was told that it had diverged, and started over on empty files. |
