# Letting QEMU's balloon return memory

## The problem

In a trial, a guest of 1 GiB freed 500 MiB and was then ballooned down to 400. Plain QEMU ended with 461 MiB of the host's memory, and one on a volume with 1,185. QEMU punches a hole in the memory file before it frees the VM's own pages, and gives up if that fails. Our file is read-only, because forks share it. From 8.2 on, QEMU does not even try once it is told so. Firecracker's balloon always worked: it maps anonymous memory over the range.

## The obvious fix corrupts guests

The trial made every punch succeed, with a seccomp rule, and its guest stayed right. But a freed page of a private mapping gets **the file's bytes** back, and not zeros. Linux zeroes a page when it leaves the balloon, if it cares. With `init_on_free=1`, which we now advise, it does not zero a page that it has *reported* as free, since it takes that for zeros still. So a resumed guest would hand a process the snapshot's old bytes as fresh memory. The trial's guest had booted on a file of zeros, which hid that. We found it by reading, and a test that plays the driver under real QEMU then showed the old bytes.

| Option | Why not, or why |
|---|---|
| Let every punch succeed | As above. It also drops the holes of disks. |
| Turn off the device's `page-poison`, so that such a guest reports nothing | The guests that we advise would return nothing, and snapshots that have that feature would not load. |
| Tell inflating from reporting by the length | A guest can set its reports to one page. |
| Rewrite QEMU's `madvise` into Firecracker's `mmap` | It needs a tracer on QEMU for each call, and splits the mapping into thousands of areas. Not built. |
| Ask the guest's negotiated features | That takes the monitor, whose thread is the one that waits for our answer. |
| **Answer each punch: yes if the VM cannot report pages, or if the file has a hole there** | A yes is then true as far as the guest can tell. |

The opener already answered an old QEMU's `open`. For a VM with a balloon it now does that for any release, and puts the file at a fixed descriptor, so the filter passes on no call for a disk. It asks the mount for holes with `SEEK_DATA`, which reads no data. If it dies, the balloon merely frees nothing.

The cost is that a reporting guest keeps the pages that were in use in the snapshot from which it was resumed. A template with `init_on_free=1` is mostly holes.

Linux 6.12 with `init_on_free=1` and reporting ran once under QEMU 7.2's emulation. It was resumed, used 400 MiB and freed them. QEMU's own memory fell from 452 to 132 MiB within 30 s, and the guest and a fork of it verified themselves. The next two checkpoints copied 96 and 2.5 MiB, and each paused it for 8 ms.

## Checkpoints

The Tracker hears of each discard, and copies the file's bytes for that page once. Blocks of zeros take no room in the overlay, so a balloon over holes costs only marks in the block map.

A page can now be discarded between the Tracker's look and its copy, which then faults on the agent's own mount. [That wait can outlast a kill](breaking-the-tracked-capture.md#a-marker-was-copied-and-the-server-waited-for-itself). Holding discards back during a copy would stall QEMU's main thread, and could not stop one that is already under way. So all copies run on isolated threads. We had feared a change of thread for each extent, but [a batch](copying-pages.md) needs only one.
