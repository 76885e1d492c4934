# What a review and real power cuts found in the new log

Somebody who had written none of [the log](raft-library.md) read it, tried an operator's mistakes on it, and wrote `TestPowerCut` for it. That test runs
engines as processes on ext4 on loop devices. Each leader counts upwards, so a lost commit shows as a number that is acknowledged twice. Any error in a node's log fails
it too, or a rebuild would hide the damage. No fault was found in how votes, terms and acknowledgements are ordered with syncs.

## A replica without its write-ahead log looked whole

After a crash, a replica's last quarter of a second is only in `wal`. If that directory was deleted on a majority, or one `shard-N` was away during one start, the shard
served without its last acknowledged writes, and the engine said nothing.

| Option | |
|---|---|
| Warn in the documents | It was so. But a directory named `wal` invites deletion, and is left out of backups. |
| Call the replica damaged | A lone replica would never start again, though it has nearly everything. |
| One ID for the whole of `wal` | It misses the shard that was away, whose chunks a start has dropped. |
| **An empty file in `wal` for each open run, and one for each file of batches** | Built. |

A run that lacks its file counts as a lost disk until it has caught up, by the means that an emptied disk already uses. So one of three costs nothing, and a majority begins a new era.
The second kind of file came later, when `e2fsck` deleted a file of batches and the loss of 24 commits again went unnoticed.

## A log that had lost its end looked whole too

That left two faults: an older copy of `wal` from the same run, and damage in the last batch of a file, which looks like a torn write. On one replica of three
the start gate covers both. On a majority, or on a lone replica, a test showed the shard serving without an acknowledged write, and with no new era.

| Option | |
|---|---|
| Doubt every faulty last batch | A power cut of all nodes under load tears a majority's, so a healthy cluster would need an operator. |
| Sync a second record after each batch | It is exact, and doubles the syncs that a commit waits for. |
| Compare `wal` with the replicas' own files | It misses a replica that was idle when the copy was made, and the last quarter of a second. |
| **The number of the last synced batch, in a file outside `wal`** | Built. It is written after each sync and before any reply, and is itself synced four times a second. |

After a crash of the process that number is exact. After a power cut it may lag, so two smaller rules cover the gap. A batch that is wrong in exactly one bit was
not torn, since a cut leaves whole sectors unwritten, and the CRC can tell. And a full file ends with an empty batch, so that its last writes are never its end.
A torn chunk passes for a flipped one with a chance of its bits in 2³², which is 1 in 8,000 for 64 KiB. That costs only a needless doubt of one node.

That left damage of more than one bit, from the moment before a power cut. So `last-sync` is [now synced with each batch](bugs/damage-to-the-last-batch-passed-for-a-torn-write.md).

## A forced start from rows that are ahead of their log

A replica applies what the others have synced, so a crash can leave its rows ahead of its log. A forced start filled the gap with empty entries. Replicas that
were then filled from the log had other rows than the survivor. The log now begins anew at the rows, so the others are rebuilt.

## ext4 without a journal

With a journal, the test passed from the first run. Without one it failed in four ways. The third cause is inferred from the error, and the last showed in only one run.
After all four remedies, 38 runs of ten cuts each passed without a journal. With the sync of the write-ahead log taken out, the test fails at its first cut.

| The cause | The result | The remedy |
|---|---|---|
| The name of a deleted segment came back, and led to a new file with the same inode. | Recovery wrote into another shard's files. | `dirs.Remove` keeps a file open until its directory is synced. |
| Pebble's empty marker file had a name but no inode. | All rows of the replica were gone. | Each file of Pebble's, but for tables, is synced when it is made. |
| Pebble's empty log had the contents of its inode's last file. | The rows could not be opened. | The same, and for new segments too. |
| A deleted file's inode claimed a block of the write-ahead log, and `e2fsck` deleted the wrong one. | Acknowledged commits were lost. | `dirs.Remove` syncs the deleted inode too. |

The two with Pebble are older than the new log. Whole directories, which go after a rebuild, [got the same care later](bugs/whole-directories-were-deleted-without-care.md).
