# Tracking a VM's writes, and copying ahead

This was first built behind a switch, which is the state that the entry describes. [It is on now](switching-tracking-on.md), and [its copying is quicker](copying-pages.md).

## The problem

[The first capture](qemu-checkpoints.md) takes every page that a VM has ever written, and takes it during the pause. A QEMU that had written 2 GiB paused for 325 ms, and spent 3.3 s and 5.9 processor seconds on a change of 10 MiB. A Firecracker paused for 798 ms, against 16 ms for a diff of its own into a local file. The benchmark hid this, because it checkpointed VMs that had just resumed.

## What was chosen

The kernel tracks the writes, through a userfaultfd with asynchronous write protection (Linux 6.7). A write ends a page's protection and goes on, so it never waits for the agent. One `vmm.Tracker` serves both VMMs.

1. **Rounds, while the VM runs.** Read the page tables, protect the pages that may have changed, see what they are, and copy them into the volume. Stop when a round finds 512 KiB or less, gains under a quarter, or is the eighth.
2. **The pause.** Save the devices, read the page tables again, copy the rest into a buffer, and freeze the volume.
3. **Afterwards,** add the rest and the state to the checkpoint.

The record is only in the server's memory, and a capture takes it out of its table and puts it back only on success. So a failure, a kill or another writer leaves none, and the next capture copies all that the VM has written, though still ahead of the pause. A failed upload needs nothing, because the volume keeps a checkpoint's changes. Where tracking is impossible or unsafe, the same call takes the earlier capture, and the log says why.

| Option | Why not |
|---|---|
| KVM's dirty log, through Firecracker's diff | Anybody's snapshot clears it, and [that has lost pages](bugs/a-snapshot-by-firecrackers-owner-takes-its-dirty-pages.md). It cannot be read without a pause, and QEMU does not show it. |
| Soft-dirty bits | They are cleared for the whole process, and not together with reading them. So that must happen in the pause, and KVM then drops all its mappings. Not built. |
| `PAGEMAP_SCAN` that protects as it scans | In a trial under KVM it caused 51,700 later faults, against 19,000 for protecting only the runs found. |
| Protecting absent pages too, as the trials did | It needs page tables for all memory, and each absent page then counts as swapped, which misleads the earlier capture and the working sets. |

## The traps

| What loses a page | What is done |
|---|---|
| A capture fails between protecting and copying. | Its record is dropped. |
| A direct read has pinned a page before it is protected, and fills it after it is copied. | If the VMM has a file that is open with `O_DIRECT`, or lies on a file system that may read directly by itself, a round waits between the two. QEMU is stopped for a moment, which counts towards the pause. Firecracker reads in the thread that answers its API; with an `Async` drive it is not tracked then. |
| Pages stay pinned, for VFIO or for a nested guest. | A process with pinned or locked memory is not tracked, nor is a QEMU whose guest has ever run a VM. Neither was tried on such hardware. |
| QEMU discards a page, which goes back to the file's bytes but stays protected. | The userfaultfd reports each discard. |
| Firecracker's balloon maps a new area over the old. | Such an area is not registered, which each scan shows. Only then is `/proc/PID/maps` read again. |
| The marker that an absent, protected page leaves looks like a swapped page. | `/proc/PID/pagemap` tells them apart. What it cannot tell is copied. |
| Two trackers on one VM hide writes from each other. | An area can be registered with only one userfaultfd. |
| A dead process has no pages, so all seem to be discarded. | A scan must cover all of the memory, and the VMM must answer after it. |

## A wrong guess: asking which pages are the file's

The first version needed no events. Each scan asked for `PAGE_IS_FILE`, which shows a discarded page that has been read again. It was right, but real Firecracker paused for **57 ms**. That one bit makes the kernel look at its record of each page, and on this virtual machine each look misses the caches.

| One scan of 4 GiB, of which 2 GiB are written; the best of seven | Busy machine, ms | Less busy, ms |
|---|--:|--:|
| The earlier capture's scan, on one core | 80 | 40 |
| All categories, on one core | 105 | 50 |
| Without `PAGE_IS_FILE`, on one core | 5.4 | 2.3 |
| The kernel's fast path, for written pages alone | 1.2 | 0.5 |
| The Tracker's whole comparison, on three cores | 39 (first version) | 3.6 (now) |

Now only pages that may have changed are asked about. Pages that were only read are protected too, or each scan would ask about them again. The fast path is not used, because it cannot tell an absent page from a written one, and skips absent page tables.

## Getting the descriptor

Only a process itself can make its userfaultfd. The trials moved the VMM's main thread to a `syscall` instruction with `ptrace`, so an agent that died then would have crashed the VM. `remotecall` instead replaces the call in which that thread is about to wait. If the agent dies, the wait returns early. A test kills the caller at each step, under real QEMU.

A seccomp filter may kill the process for that call. So the agent reads the filters and runs them first. `PTRACE_O_SUSPEND_SECCOMP` would let it attach to a running Firecracker, but a sandbox's filter is not ours to lift.

QEMU is asked at its first capture, and closes its copy, so nothing is left of a dead server. Firecracker's filter forbids the call once it has a VM, so `volume firecracker` asks before the boot or load. We had meant the supervisor to keep that descriptor. **Firecracker keeps it instead,** and any later server copies it with `pidfd_getfd`. That needs no protocol, and outlasts the supervisor too.

## Firecracker's state alone

Firecracker writes its state, and then opens the memory's file. The agent names two *ports* in the volume: files that store nothing, and that a jailed Firecracker reaches as it does its drives. The first collects the state in memory. **The agent takes the rest of the pages and freezes the volume while Firecracker waits in its `open` of the second,** which is then refused. So the VM's owner cannot resume it in between, which the trial could not even notice. The order is checked each time, since the state's checksum must be right at that moment. Only listed releases are tracked.

A booted VM's memory is anonymous, and the trial guessed its address. Now the first capture asks for a full snapshot into a port, and reads the arguments of each `write` from `/proc/PID/syscall`. It refuses the write that completes the memory, so up to 3 GiB that costs one more short pause. A larger VM must first pass 3 GiB through the port, once, which took 1.4 s. Tracing `KVM_SET_USER_MEMORY_REGION` would avoid that, but only if the agent did the booting. A VM that has booted with pluggable memory is not tracked.

## How it is tested

| Test | What it compares with the live process |
|---|---|
| `TestRandomLivesOfATrackedVM` | Every page after each capture, under racing writes, both balloons, huge pages, eviction, and failures at each step. `-captures` makes it long. |
| `TestRandomLifeOfATrackedQEMU`, `TestATrackedFirecracker` | Every page of each restored snapshot, under kills of the server and the supervisor, failed uploads, other writers and, for QEMU, direct reads. `-tracked-laps` makes them long. |
| `make firecracker-kvm kvm ARGS=-track-writes` | The guest verifies itself, under real VMMs and KVM. |

Our machine has Linux 7.3 and no swap space. So the first test's program also ran in an emulated machine with Debian's 6.12 and a swap disk. All 450 captures were right or failed as planned, and their pauses met 21,530 pages in swap space.

With the small guest under KVM, the main job passed on QEMU 7.2 and on Firecracker 1.15.1 and 1.16.2, and a short stress test with kills passed on 1.18.0. No capture there fell back. The main job on 1.18.0, and a guest above 3 GiB, passed with the first version of the scan. **Not run:** the Linux guest, and so no real balloon, vsock or drive under Firecracker; the jailer; and a Firecracker with a seccomp filter. QEMU's balloon frees nothing on a volume, so the tests discard pages themselves.

## The roofline

These limits are computed from a quiet machine's figures for one core: 3.4 GB/s for `process_vm_readv`, 1.3 for SHA-256 and 0.2 for zstd. The store is 20 ms away, with 100 MB/s a stream, and the host has four cores.

| | Limit | What it is made of |
|---|--:|---|
| The pause, with 2 GiB in memory | 3 ms | Firecracker takes 2.6 ms to pause, save its state and resume. Scanning half a million entries takes 0.6 ms on four cores. |
| Until durable, 10 MiB | 0.17 s | Three round trips, and one stream |
| The agent's CPU for those | 0.07 s | Compressing is 0.05 s of that |
| Until durable, 1 GiB | 1.7 s | Compressing, hashing and copying on four cores, if the upload overlaps them |

## What each step gains

**These figures are from an overloaded machine,** with a load near 200 on 32 cores. The VM, the agent, the cluster and the store shared three cores, and the state directory was in memory. The earlier capture was three to six times slower than on a quiet machine, so trust the ratios, and measure again before anything is published.

QEMU 7.2 ran the scenario `long` of `make bench-vm`: an emulated guest of 4 GiB, of which 2.5 were written. One VM took the four ways one after another. For the middle two, the record was dropped before each capture, or the rounds were moved into the pause. Figures are medians.

| | Runs | Pause, ms | Until durable, s | Agent's CPU, s | The guest's change, ms |
|---|--:|--:|--:|--:|--:|
| **10 MiB:** the earlier capture | 3 | 2,054 | 11.1 | 16.6 | 133 |
| Copying ahead alone | 2 | 20 | 7.5 | 10.9 | 205 |
| Tracking alone | 3 | 60 | 0.35 | 0.39 | 144 |
| Both | 7 | **15** (13 to 22) | **0.34** | **0.31** | 135 |
| Must; aim | | 20; 10 | 0.3; 0.2 | 0.3; 0.15 | |
| **1 GiB:** the earlier capture | 1 | 1,902 | 22 | 34 | 692 |
| Copying ahead alone | 1 | 16 | 15 | 25 | 1,076 |
| Tracking alone | 1 | 1,616 | 9.9 | 19 | 980 |
| Both | 3 | **17** (14 to 18) | **11.6** | 20 | 912 |
| Must; aim | | 30; 15 | 3; 2.2 | | |

Copying ahead shortens the pause, and tracking saves the time and the CPU. The guest pays about 0.8 µs for its first write to each page after a checkpoint, which is lost in the noise for 10 MiB.

Firecracker 1.18.0 ran the small guest, whose two processors never rest and so kept two of the three cores busy. Each figure is the median of five, in turn with Firecracker's own unsynced diff into memory.

| 10 MiB changed | Its own diff's pause, ms | Our pause, ms | Until durable, s | Agent's CPU, s | The guest's change, ms: own; ours |
|---|--:|--:|--:|--:|--:|
| After 2 GiB were written | 36 | **25** | 0.44 | 0.26 | 50; 79 |
| After a boot | 28 | **17** | 0.52 | 0.32 | 54; 45 |
| Must | | Under its own; 20 if booted | 0.35 | 0.3 | |

In an earlier run of the first case, the agent of 1eaaa134 paused for 2,188 ms, and took 7.3 s and 8.3 processor seconds. Firecracker with 1 GiB changed, or with a balloon, was not timed. This KVM has shadow paging, so what a guest pays on real hardware is still unknown.

## What is left

- **The pauses meet their musts even so, and miss their aims. The times until durable miss their musts.** A trial's profile put 3.1 s of a GiB in building the layer and 1.3 s in uploading it, one after the other, against 1.0 s for the capture. That needs those steps to overlap. We have no profile of this version.
- **The pause still grows with the memory in use,** by 1.2 to 2.7 ms for each GiB, divided by the cores. The kernel's fast path could make that a fifth.
- **A registered area gets no fault-around.** After its first checkpoint, a guest takes one minor fault for each page that it first reads. That was not measured.
- **An agent that is frozen holds up QEMU's discards.** One that is dead does not.
- **A failed capture leaves the volume's memory newer than its state,** as one of Firecracker always could. `--as-is` would publish that pair.
