# An hour without the bucket

## The problem

Running sandboxes should go on capturing, forking and rolling back while the bucket is away. Two things stopped them.

- A volume had room for 256 waiting [captures](captured-and-durable.md), which is four minutes at one each second. Each kept three descriptors for each changed file, and a read might pass through them all.
- A write to part of an uncached block waited for the rest of it, and the kernel kept its file locked meanwhile.

## Many waiting captures

| | Verdict |
|---|---|
| Fold the oldest together | Each was promised its own snapshot. |
| Build their layers on the host | A layer names its parent, and a chain has at most 60. |
| Open files on demand | The maps stay in memory, at about 100 KiB a capture, and reads stay as deep. |
| One copy of all that is unsaved, made again and again | The copying grows with the square of the outage. |
| **After each 64, a *cover* with just their changes. Those 64 are then closed, or *parked*.** | Chosen. At the new bound of 4,096, at most 128 generations are open. |

A cover is an ordinary generation that changes nothing. So reads, flushes, reboots, forks and checkpoints need no rule for it. A view through a parked generation loads at most the 64 of its run.
It costs one more copy of the blocks that its run has changed, and the checkpoint after it hashes those again.

| Rule | Without it |
|---|---|
| A cover is removed with the capture *after* it | A reboot finds a flush log that points to removed files. |
| A fold past a cover's reserved number cancels it | The cover hides later writes that were folded below it. |
| A cover is built under another name, and no fork links it until it is whole | A child reads files that are changing. |

**A wrong guess:** that covers were enough. The first run stalled at about step 3,200, with 6,514 descriptors. Each of 63 rollbacks had left a nameless volume, which kept its memory image, and a fork then
waited for descriptors. Those volumes now release their images and park all their generations, also while the agent starts.

`TestASandboxStepsOnThroughALongOutage -outage-steps 3600` takes the steps with no pause, and has no VM. Each changes 16 KiB of a disk and of memory. Every tenth forks an old capture, and every fiftieth rolls back.
The agent is killed once. This is one run, on four cores of a busy machine.

| At the end of the outage | |
|---|--:|
| A capture; a fork; a rollback, at the median | 5; 48; 90 ms |
| The server's descriptors; its memory | 982; 231 MiB |
| Until all 3,670 were durable, in order | 202 s |

A volume saves one capture at a time, so the bucket meets no more writers than before the outage. Its backlog shrinks only while it takes fewer steps than it can save, which is about six a second with a distant store.

**Not covered:** a search in which each volume captures once before it is forked or rolled back. No volume then makes a cover, and at a few hundred levels a fork waits for the bucket.

## Small writes

| | Verdict |
|---|---|
| A fourth kind of block, with a mask in another file | That file needs its own place in the inventory, the witness, the flush log and the links. |
| **A list of written ranges in the delta's header** | Chosen. The header has all of that already, and is replaced in one write. It has room for 380. |

A write waits a second for its block, so nothing changes while the store answers. For ten seconds after one has given up, the others wait 5 ms. Ranges that fill a block make it an ordinary one, so a
misaligned sequential writer leaves only two. The checkpoint reads the rest of each block, once the store is back.

A write still waits if its file has 380 such ranges since the last capture, or if its block is the file's last and is not whole. So does a hole that ends within a block.
