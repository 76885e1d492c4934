# A shortage was taken for damage

- **Status:** fixed
- **Tests:** `TestALackOfDescriptorsIsNoHole` in `internal/engine/raft/raftlog`, `TestAFileThatIsRecycledWithNoDescriptorLeftIsNotTakenForLost` in `internal/engine/raft/wal`. The other cases have none.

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
