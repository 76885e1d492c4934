# Trying to break pointers, balloons, holes and hedges

Layer format 3, the tracked capture, holes and the host's window came within an hour. A model that had written none of them read them, and tested its suspicions. **No snapshot or guest got a wrong byte.** Most runs used QEMU without KVM or the stand-in for Firecracker, on a machine without swap space.

## What broke

**Attaching a Firecracker could stop every volume of its host.** [The Tracker's calls had been moved to an isolated thread](switching-tracking-on.md#the-conditions), but the registration at a resume was added afterwards, on an ordinary one. We killed a server while that call waited for a VM which waited for the store, and no next server answered. It needs a repeated attachment, or a device that faults while its VM is paused. The call is now isolated too.

Our first test of it never reached the call under the race detector, probably because the stand-in then needs the same lock to answer. It now takes the lock after the last answer.

**A fault could fetch 256 times its region.** The prefetch around a fault takes whole megabytes of the layers. That suits a page cache of programs, but each page of a database's may point to another megabyte, and no budget applies. 384 KiB of such memory fetched all 96 MiB of its disk, so a full region could fetch 512 MiB. Now it widens at most 32 megabytes that the cache lacks. That number is a guess, and its effect on a template's resume was not measured.

**Hedging made `TestParts/EveryRequestFailsOnce` depend on the machine's load.** With each reply 1.2 s late, it counted the bytes as sent 2.51 times where it allows 2.1. Its store now never answers a hedged repeat, and its limits are unchanged.

**`TestAFillTakesFewLargeRequestsAndHoldsUpNoFault` failed by chance.** It wanted five first requests, and the order of goroutines gives four large ones and up to two small ones. It now requires their 32 MiB.

## What held

| How | What |
|---|---|
| 720 checkpoints, each read on another host | Blocks moved between memory and disk, through merges, truncations, working sets, omitted memory, moves and cold restarts. No hole hid a byte. The deepest chain had 17 layers. |
| 88 snapshots, compared with QEMU's process | A balloon, writes and reads raced with the copying ahead, and a fault of the agent or the store followed. 80 had QEMU 10. |
| By hand | `cp`, `tar -S` and `qemu-img convert` after writes, direct writes, holes, truncations and a checkpoint. `push --diff` of a descriptor. A `stat` of 8 TiB took 14 ms. |
| By hand | The program of 1eaaa134 refuses at once to restore, squash or build on a new layer. It reads a spread layer's bytes, and the new agent builds on its layers. |
| Firecracker 1.18.0, after the fixes | The two tests of tracking in `lab/realvm`. |
| Only read | Swap, full disks, a push onto a full chain, rescues, keys, libzstd's frames, hostile pointers, hedged reads' buffers, and `agent warm` with a used grant. |

We wrongly expected a copy of zeros past a file's ragged end to loop for ever. It needs no block from below.

## Read, and left

- **Scattered pointers cost a chunk for each page.** So restoring such memory can fetch 16 times its size. Storing the pages of sparsely used chunks again would trade space for that.
- A block that is written again becomes a pointer even if the store has damaged the ancestor's copy. Before, that held only for a block in its old place. [See below](#pointers-to-a-damaged-ancestor).
- While one store answers only 503, the host's window slows the prefetches from the others too. Reads do not wait.
- A QEMU with a balloon now needs the opener, which must read its memory. Under Yama, we expect one that is not root and has `-daemonize` to fail at its start, as releases before 8.2 would have.
- `push` recognises a volume by the table of mounts. If that lacks the mount or cannot be parsed, `--diff` takes a volume's holes at its word. So does the program of 1eaaa134.

## Pointers to a damaged ancestor

No promise was broken. The promises assume that the store keeps what it has confirmed, and every snapshot with such a pointer has the damaged layer in its chain.
But a user lost a way out. A guest whose read had failed could install the file again, and the next checkpoint pointed straight back to the damaged chunk.

The cache now remembers up to 1,024 layers of which the store has denied some bytes or given wrong ones. A build neither points to those, nor leaves a hole over their blocks.
`TestACheckpointStoresAgainWhatItsHostHasFoundDamaged` writes the lost bytes in both their old place and a new one, and reads the snapshot on another host.

| Option | Why not |
|---|---|
| Read each target from the store before pointing to it | Scattered pointers take a request for each chunk. The store could still damage it afterwards. |
| End the doubt when a later read succeeds | That read may be of another chunk. A needless doubt only costs space. |

**What is left:** damage that the host's present server has not met. The host may have read the block before, or from its cache. If its old place is then overwritten, the snapshot is unreadable there, where format 2 would have had a second copy.
Only the scrub finds such damage, and the shard then confirms no snapshot on that layer.

## A checkpoint that fills the disk

This loses nothing that was confirmed, in either meaning of the word, so nothing was changed.

- **On a host,** a capture is exempt from its volume's share of the disk, because only a checkpoint frees that share. If it fills the disk it fails, and the next one copies every page again: `TestATrackedCaptureThatFailsLosesNoPage`.
  Other volumes meet a full disk as [the guide](../docs/how-to/agent.md) describes: `TestAFullStateDiskRefusesWritesAndLosesNone`. That includes the reported loss of a shared mapping's unsaved stores.
- **On a node,** [a checkpoint of the rows may use three quarters of the reserve](breaking-the-new-core.md#what-is-left). Writes are then refused before they are committed, and a checkpoint that finds no room leaves the last one and its log:
  `TestAFullDiskRefusesWritesAndRecovers`, `TestAFullDiskLeavesTheLastCheckpoint` and `TestADiskWithNoRoomForACheckpointSaysSoAndLosesNothing`.
