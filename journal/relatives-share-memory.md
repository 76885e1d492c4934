# Relatives share memory

## The problem

Twenty-five forks of one snapshot took 63 MiB, and 1,600 once each had been saved and opened again. The page cache belongs to a file, and each snapshot has its own.
That also cost time. In [a rollout on 34 hosts](runs/rollout-with-peers.md), sixteen relatives on a host pushed the same pages sixteen times, and pushing was a third of the agents' CPU in the move.

## The options

| Option | |
|---|---|
| The kernel's merging (KSM) | It merges only anonymous pages. Ours are clean pages of files, so each would first have to be written, which also hides from a capture which pages have changed. It merges between tenants too. See the trial below. |
| Sharing in the file system: reflinks, FUSE passthrough, EROFS, a loop device | All still give each file its own page cache. Only DAX shares parts of files, and it needs persistent memory. |
| A `userfaultfd` that serves the pages | It can copy a page, or map one of the same file. It cannot map another file's. |
| Map the ancestor's file, and write the differences into the VM | All differences must be fetched before the VM runs, and `memory` would show wrong bytes to every other reader. |
| Several backends in QEMU | The guest sees them, and there can be only 128. |
| A library in `LD_PRELOAD` | Firecracker is linked statically, and we would have to ship a C library. |
| Remap a VMM that is running | It races with the guest's writes, and loses the advice and the registrations of the areas. |
| **Remap in the moment when the VMM's own `mmap` returns** | Nothing has been written, and nobody knows the address. Both files have the same bytes there, so stopping after any step is right. |

The first five were rejected by reading, and not built.

**Who traces.** Our other tracing never moves a thread, so that the agent may die at any moment. Six arguments cannot be put back in that way. A stub of machine code that restores itself would be safe, and ten times as quick, but it needs a place in the VMM's text.
A process of its own outlives the server, and needs neither. It is our own program, which turns aside during its initialisation, and has attached after 10 to 16 ms.

**When.** Tracing QEMU from its start would stop it some thousand times. But every VMM asks our mount something just before it maps the file: Firecracker opens it, and QEMU calls `fstatfs`. So no launcher and no call changed.

**Which base.** One base for each layer would need no choice, but a template's own layers would cut every run. The deepest common ancestor makes a tree of sandboxes keep one copy of the template for each pair of siblings. So a base's bytes are weighed by how many open files have it.

**Whose hold.** A base that kept the chain of its first user would keep that sandbox's own layers after its deletion, and fail for all if that hold were taken away. So a base has no record, and its handles count as those of the VM's own file. It is always read as the first layers have it, and never as the reader's own file has it: a VMM could otherwise read beyond its runs, and plant its own pages for its relatives.

## What it gains

**All times are from a busy machine.** Six real Debian guests under emulation had each worked and been saved once. They were resumed together on a cold host of four cores, and ran a new command (`benchvm relatives`, one run each).

| | Page cache, MiB | Written, MiB | The agent's CPU, s | The first answer, s | The command, s |
|---|--:|--:|--:|--:|--:|
| Each with its own file | 503 | 93 | 4.3 | 0.74 | 6.4 |
| **With a base** | 48 | 76 | 2.6 | 0.67 | 5.9 |

Two more rounds with another seed gave 718 and 751 MiB against 48, and 4.8 and 5.8 s of CPU against 2.6 and 2.8. But there **the first answer was slower,** at 0.72 s against 0.58.

The 48 leaves out the pages of the base that were pushed and that no guest mapped, which is at most one guest's 84. Each guest mapped 386 to 524 runs, which had over 99% of its memory, and that took 47 to 95 ms of its start.
The twenty-five files of the problem take 64 MiB in place of 1,600, in a program that sets `TIDEMARK_SHARE_MEMORY`. [On 34 hosts](runs/rollout-with-peers.md#after-those-changes), the last of 544 moves took 12.1 s in place of 31.6.

Real Firecracker 1.16.2, attached and not, and QEMU 7.2 ran three generations of relatives under KVM, with the server killed in each. Every guest verified all its pages.
Later the same test passed under the jailer, as another user, and with the release's seccomp filter and [the calls that glibc needs](switching-tracking-on.md). Nothing had to change. The release's filter forbids `openat` and a fixed private mapping of a file, but Firecracker installs it on that thread only after it has mapped the memory.

**The kernel's merging** was [tried](../lab/alternatives/ksm/main.go) on eight private mappings of equal files of 16 MiB, under Linux 6.1 with its default pace. While they had only been read, it saved nothing in 30 s. Once every page had been written, it saved 112 of the 128 MiB, after 18 s.
So it does not help here, and at that pace the 1,600 MiB would take four minutes. It can still merge what guests have written alike, which a base cannot.

## What went wrong on the way

- The agent starts to track a QEMU as soon as it sees the mapping, and tries that once. `tidemark-remap` was still attached then, so the working set would not have been exact. It now waits.
- A thread that mapped a second VM's memory at once still had its first offer, and shared one file in five.
- Twenty forks of a running QEMU answered in 1.86 s in place of 1.37. They share one file already, and each paid for its runs only to share with their parent. A file with four volumes or more now takes no base.
- Each look at a VMM's page tables read all its areas first. The address is now kept.

## What went with it

Relatives used to decode a chunk once, and then each push it. One of them now claims a page of the base for all, so `DecodeShared` is gone. A program that maps no base decodes for itself again.

## What is left

- The first relative on a host maps only its own file, so a family takes two copies.
- Each run costs the VMM's start two stops of its thread, which is 0.1 to 0.2 ms on a busy machine.
- A checkpoint reads the VMM's list of areas about three times, outside the pause. That now has up to 2,000 more lines. A Firecracker that is not tracked has it read in its pause too.
- A sandbox that has lived long has more than 1,024 runs, and the short ones are not shared. How much that loses was not measured.
- QEMU after 7.2 was not run, nor the jailer's `--new-pid-ns`.
