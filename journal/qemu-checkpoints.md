# Checkpointing a stock QEMU

## The problem

Without an agent, a VM stands still while `push` reads its whole memory and disk, compares them with the parent, and uploads the difference. That takes seconds. Only the dirty pages need a stopped VM, but QEMU has no command that gives them.

## What was chosen

QEMU maps the memory file privately, so the kernel already knows the answer: a page that the guest has written is anonymous, and every other is the file's. `PAGEMAP_SCAN` lists those, and `process_vm_readv` copies them. [docs/evidence/vm-benchmark.md](runs/vm.md) has the pauses.

| Option | Why not |
|---|---|
| QEMU's migration, with `x-ignore-shared` | It leaves out only memory that is mapped shared. Forks could then share no pages, and nothing would know which pages are dirty. The benchmark's "stop and push" works this way. |
| QEMU's migration, whole | It reads all of memory, and so fetches all of it from the store. Not built. |
| Soft-dirty bits, to copy only what was written since the last checkpoint | It would keep the pause short for a VM that has run for long, which is this design's weakness. But clearing the bits is a second piece of state that must agree with the volume across `kill -9`, and it makes every next write fault. Not built, and the first thing to try. |

The device state comes from `xen-save-devices-state`. We add the machine's type, the firmware's memory and an empty description, and the result is an ordinary stream for `-incoming`. The firmware matters because a `microvm` runs it from writable memory: without it, the resumed VM differs from the original in its first MiB, which a planted bug shows. A video card's memory would be lost in the same way, and in silence, so any block of memory that we do not know is refused.

## Where the pages wait

They must not count against the agent's bounded memory: twenty VMs with 500 MiB each would be ten times the bound. So they are copied into a mapped file with no name, which the kernel can write out. Faulting its pages in would lengthen the pause, so the agent scans once while the VM still runs, and prepares that much and 4 MiB more. A full disk then shows before the VM stops. The copy runs in batches of 1 MiB on up to eight cores.

The cost is a second copy, from that file into the overlay, after the VM has gone on.

## Pages that stop being dirty

After `MADV_DONTNEED`, as from a balloon, a page has the mapped file's bytes again. The last checkpoint has other bytes, so the agent must remember which pages it has captured, also across its own death.

That list is a hidden file of the volume, `.tidemark.captured`, and not a file of the agent. It then survives exactly what the captured pages survive: a failed upload, a discarded checkpoint, a kill. It is widened before pages are added and narrowed afterwards, and one that is torn counts as "all pages". It names the head of the mapped chain, so a fork, which inherits it, ignores it.

## Letting the VM go on

A watchdog process with the monitor's descriptor would resume the VM at once when the agent dies. We chose a note in the state directory, which the next server acts on. A VM cannot use its disk or fault in a page until that server runs anyway.

Two things in the protocol matter. QEMU drops the queued commands of a connection that closes, so the agent never gives up between `stop` and `cont`, whatever its caller does. And QEMU can send the answer to a dead connection's last command to the next connection, so every command has an ID. The first version had none, and would have taken the answer to an old `stop` for its own.

## More ways to corrupt a guest

Asking "what if an operator does this?" gave three, beyond those that trials had found. Each pairs a memory with a disk of another moment, and each is now refused:

- Starting QEMU again on a volume after it has crashed. The mapped memory never changes, and the disk has.
- Checkpointing without naming the VMM. `volume qemu` therefore tells the agent where its monitor is, and a checkpoint needs no flag.
- Naming the monitor of another fork. Forks map one inode, so checking the mapping does not tell. The agent looks at QEMU's open disks.

The first version found those files by their paths. That made the server look at its own mount, where a killed server deadlocks its successor. It now compares inode numbers, which it computes.

## What fits

The CPU's features come from `CPUID` and not from `/proc/cpuinfo`, whose list changes with the kernel's version. The check is stricter than it need be, since a guest sees only what its `-cpu` model shows. A wrong refusal costs a `--force`, and a wrong resume costs an illegal instruction hours later.

## Swap and old kernels

A test machine seldom has swap space, so `TestSwappedPagesAreDirty` reads a page map that it has written itself. To see the real thing, we once ran `TestOldKernelsFindTheSamePages` inside a VM with a swap disk, on Debian's Linux 6.1, which lacks `PAGEMAP_SCAN`, and on 6.12, which has it. It passed on both, with 1,429 of its 2,857 dirty pages swapped out.
