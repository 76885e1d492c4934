# Copying a VM's pages into its volume

## The problem

With [tracking](tracking-writes.md) the pause met its targets, but the time until a checkpoint is durable did not. This entry is about all that comes before the layer is built.

**All figures are from a busy virtual machine,** on three cores and ext4. Timers in the agent gave these medians for the scenario `long` of `make bench-vm`, after the changes below.

| ms | 10 MiB | 1 GiB | The limit for that GiB |
|---|--:|--:|---|
| Checking the VM, and the pause's buffer | 9 | 10 | |
| Scanning, protecting and examining, in two rounds | 12 | 105 | |
| Copying into the overlay | 12 | 480 | About 300: a file takes one write at a time, at 3.5 GB/s |
| The pause | 11 | 13 | |
| Adding the rest and the state | 4 | 3 | |
| **All of that; its processor time** | **48; 78** | **610; 1,170** | |
| Building and publishing, before those overlapped; its processor time | 211; 140 | 4,700; 11,300 | |

## What each change gains

`BenchmarkScatteredRuns` writes 10 MiB in runs of 16 KiB, and drops them. Each row undoes one change, and has the median of three runs.

| | ms | System calls | Written to the disk |
|---|--:|--:|--:|
| Now | 12.8 | 1,350 | Nothing |
| With a `WriteAt` for each run | 20.3 | 4,490 | Nothing |
| With a new data file truncated to nothing | 15.3 | | **All of it** |
| With the inventory renamed over its predecessor | 19.1 | | 4 KiB |

- **Batches.** `Writer.Copy` reads 512 KiB of runs with one call, and computes their checksums before it takes the file's lock, so up to four workers overlap. Nothing points to a block that is not marked yet. So each run takes two calls where it took seven, and one change of the map makes the batch appear. Blocks of zeros are only marked, which matters for a guest with `init_on_free=1`.
- **The truncation** was a surprise of the profile. ext4 takes a file that was truncated to nothing for one that is being replaced, and writes it out when it is closed, even if it has been removed. So every byte of every overlay went to the disk just after it had stopped being needed, a guest's disk writes too.
- **The rename** has the same cause. One checkpoint that followed a large one spent 211 ms on its 39 MiB, and 66 ms on its state. We guess that its renames waited behind that writing. Exchanging the two names starts no write.
- **QMP's commands have no IDs,** but for the first, since QEMU reads a byte at a time. Checking the VM fell from 10.5 to 8 ms. In the pause, the gain was lost in the noise.
- **Sets of pages work on 64 bits at once.** That was lost in the noise too.

## Firecracker, and what the guest pays

These are medians of three from `make bench-firecracker` on 1.18.0, with the quicker building of layers. The machine's load was above 150, and the guest's two spinning processors shared the three cores with the agent and the cluster. The targets are for an agent with four cores of its own, so they must be measured again.

| | Firecracker's own pause, ms | Our pause, ms | Until durable, s | Agent's CPU, s | The guest's change, ms: own; ours |
|---|--:|--:|--:|--:|--:|
| 10 MiB after 2 GiB | 23 | 16 | 0.40, where the must is 0.35 | 0.30 | 26; 38 |
| 10 MiB after a boot | 20 | 7.5 | 0.27 | 0.16 | 27; 28 |
| 1 GiB | 4,072 | 9.7 | 5.6, where the must is 3.5 | 6.6 | 1,392; 1,721 |

With a balloon, the worse of two pauses was 11 ms, against 30 for Firecracker's own diff and 10,500 for the agent of 1eaaa134.

The emulated guest under QEMU makes each change twice, and only the first meets protected pages. That took 162 against 115 ms for 10 MiB, and 840 against 444 ms in one run for a GiB. So a large change pays about 1.5 µs a page there, and 1.3 under this KVM. What hardware KVM pays is still unknown.

## What was not built

| Option | Why not |
|---|---|
| Build the layer straight from the VM's pages | The guest goes on writing them, and the builder reads a block twice, to compare it and to compress it. So it needs a copy that stands still, and the overlay is that copy. A copy in the agent's own memory would save about 0.5 of a GiB's 12 processor seconds, by our estimate. But it would need that GiB, for each volume, and a failed upload would lose it. |
| Read the VM straight into a mapping of the data file | It saves one copy, but takes a page fault for each block, and a full disk becomes a signal. Not measured. |
| Skip the second round after a small first one | It saves 6 ms. But a busy guest's pause would then have all that it wrote during the first. |
| The kernel's quick scan for written pages | It could take 2 ms off each of three scans, one of them in the pause. It misses page tables that have been freed, so a booted Firecracker's balloon would lose pages, and the other VMs would need a second argument for their safety. |
