# The overlay: sparse files and a map, in generations

## The problem

A volume's writes must outlive `kill -9` of the agent, because the VM does. They must be about as fast as writes to a local
file. And a checkpoint must take the state of all files at one instant, while the VM is paused, and then let writes go on
during an upload of any length.

## The options

Only the last of each group was built. The others were rejected on paper.

**Where the data goes**

| | For | Against |
|---|---|---|
| One log of all writes | A freeze is an offset. | A guest that rewrites its journal fills the disk, so it needs cleaning, and an index entry for each write. |
| One sparse file, with a copy of each block that is overwritten during an upload | Files stay in one piece. | The first write to a block after a freeze costs a read and two writes. Several checkpoints at once need several copies. |
| A reflink of the file at each freeze | Very little code | ext4 has none, and elsewhere it flushes the file inside the pause. |
| **A sparse file for each generation** | A freeze does no I/O. Overwrites take no new space. A range can be spliced from its own offset. | A read may look in several generations, and failed checkpoints pile them up. |

**How it is known which blocks are dirty**

| | Against |
|---|---|
| `SEEK_DATA` on the data file | File systems may report more data than was written, and a punched hole would look like "inherited". |
| A log of extents | It grows with every discard. |
| A bitmap in a shared mapping | On a full disk, touching it is a SIGBUS. |
| **Two bits a block, written with `pwrite`** | One more system call, on the first write to a block in each generation |

Each write of the map stays within one page, so it happens whole or not at all, and memory is changed only after it. That
matters on a full disk. If a failed discard had reached the map on disk and not in memory, a later write to those blocks would
see no need to mark them, and would read as zeros after a restart.

A truncation is one write of the header, which has the least size that the file has had in the generation. Past that, nothing
is inherited. So cutting a terabyte marks no blocks, and the parent's bytes cannot come back.

## Nothing is synced

A reboot ends the VMs, and the agent then fences its earlier life, so the chain below an overlay may be collected. An overlay is
therefore of no use after a reboot, however well it was synced. Each record has the boot's ID, and a volume of another boot is
never served. It stays listed with an error if it had unsaved writes, because dropping those in silence would hide a loss.

So `Sync` flushes nothing, which also keeps a flush out of QEMU's pause. It does ask the kernel whether writeback has failed,
with `sync_file_range`, and so does each checkpoint. That path has no test: it needs a failing block device.

## Failed checkpoints are folded

The first version kept a generation for each failed checkpoint. A capture of QEMU adds every page that was written since the
resume, so an hour without the store would have filled the disk with copies of them. Now the generations of failed checkpoints
are copied into the oldest. The newer one hides all that the copy changes until it is removed, so this needs no journal.

## Reading blocks that are in layers

The cache keeps layers compressed, and 48 MiB of decoded chunks in memory. A guest's disk is larger than that, and may be read by
direct I/O, so each read of 4 KiB decoded and verified 64 KiB. That version is commit b69d12d. Now decoded chunks of disks also go
to a ring in a local file, with a CRC of each block in memory. It takes up to a third of the cache's bound, and forks share it.

`go test ./volume -run - -bench Disk` reads and writes at random places in files of 512 MiB. These are single runs on four
cores, at a load average of 110 on 32, without FUSE, which adds tens of microseconds to each call.

| Microseconds a call | 4 KiB | 1 MiB |
|---|--:|--:|
| Read a local file | 1.2 | 39 |
| Read what the overlay has | 1.3 | 46 |
| Read from layers, decoded chunks in memory only | 66 | 556 |
| **Read from layers, with the ring** | 2.9 | 136 |
| Overwrite a local file | 8.6 | 58 |
| Overwrite what the overlay has | 9.9 | 61 |

The first ring relied on those CRCs to notice a chunk that was not written yet, or had been overwritten during a read. That was
wrong: a guest chooses its own blocks and can forge a CRC, so it could have had them served to another VM. A CRC is good only
against a faulty disk.

The ring costs a write of each chunk that is decoded, and the page cache that holds it. It is empty after a restart, and blocks
that a checkpoint has just moved into a layer are decoded once more. Keeping published generations as a cache would have spared
that, but each volume would have had its own, outside the host's one bound.
