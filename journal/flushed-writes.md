# Flushed writes

## The problem

A guest's `fsync` returned at once, and a crash of the host lost the write. Syncing the overlay's files is not enough.
The kernel writes a map and its data back in any order, so after a power cut the map may mark a block whose data never arrived.
That block reads as zeros in place of the snapshot's bytes, which is neither its old content nor its new one.

## The choice

The options that lost were rejected by reasoning, and not built.

| Option | Outcome |
|---|---|
| Upload at each `fsync` | A VMM syncs while its VM is paused, and every guest would stop while the store is down. |
| Sync the data before each mark in the map | Every first write to a block waits for the disk, even in a guest that never syncs. |
| Keep the blocks' checksums on the disk | A synced block that is overwritten again matches no checksum, and cannot be told from damage. |
| Freeze a generation at each `fsync` | A database would make hundreds of generations a second, each with its own files and copies of blocks. |
| **Sync the data, and then append the changed pages of the maps to a log** | Chosen. Writes cost nothing more, and the maps' own files are ignored after a reboot. |

One log covers a volume, and an `fsync` of any file flushes all but the memory file. So the order of a copy and a removal, which is how `mv` works here, is kept.
A truncation and a fold free data to which the log points, so they tell the log first. A new process rewrites the log before it relies on it, and so never has to repair one.

After a reboot, the volume is adopted with the overlay that the log describes. It is not served, because a VM must not go on from files that lack writes.
Only a checkpoint with `--no-vm` or `--as-is` saves it. A schedule and a suspension do not, since their callers expect the running VM's files.
A sandbox may have gone on elsewhere, so its volume needs `--save-as`. The volume pins its chain again, and only then does the agent fence its earlier boot.

## The cost

Each figure is the median of 400 writes of 4 KiB, each with an `fsync`. There were two runs of each version, alternately, on three cores that were also running tests.

| | Before | After | A local file, in all four runs |
|---|--:|--:|--:|
| A new block | 0.11 and 0.14 ms | 3.0 and 3.2 ms | 0.9 to 2.9 ms |
| The same block again | 0.08 and 0.09 ms | 2.2 and 0.7 ms | 0.4 to 1.2 ms |

A VMM syncs its disks during a checkpoint's pause, so the agent flushes them just before. The pause was not measured.

## Where it ends

- The checksums went with the boot, so the recovered bytes are trusted as a local file's are. A log that is damaged, a data file that is short or gone, and a mark of damage are all refused.
  Damage to the log's last line looks like a power cut during that `fsync`. A loss of data that no read had noticed before the crash stays unnoticed.
- If somebody else fences the dead host, and no snapshot keeps the volume's layers, those are deleted. The synced writes have nothing to lie on then.
- A truncation on a disk that is too full for the log goes ahead, and [marks its data file](bugs/a-removal-on-a-full-disk-cost-all-synced-writes.md) instead.
- While the shard of a recovered volume is down, the agent does not fence its earlier boot.
