# Where a cold resume spends its time

## The problem

At commit 531ac97, `make bench-vm` missed two targets on a quiet machine, and barely reached three. Every value of those runs is in `docs/evidence/results/vm.md` at commit 86386d2.

| | Must | At 531ac97 |
|---|---|---|
| Cold, until the first answer | floor + 0.25 s | + 0.23 s |
| Cold, until a new command is done | floor + 0.8 s | + 0.93 s |
| Cold, until a disk-heavy command is done | | + 5.3 s |
| 20 cold resumes at once: first answer | floor + 1.5 s | + 1.81 s |
| The same, until a new command is done | 2 times the floor | 1.92 |
| A guest's writes of 1 MiB | 50% of a local file | 51%, and 47% on a busy machine |
| The agent's resident size, with 20 captures at once | 1 GiB | 540 MiB of its own, and 1,932 MiB with mapped files |

Some tuning followed without a measurement: pushing whole regions, filling the used areas of disks, a nice value of -10, huge pages for FUSE's
buffers, and a bound on mapped captures. A short run on a quiet machine then showed that this tuning had already brought a new command to about + 0.5 s, and the
disk-heavy one to + 3.2 s. Those were five and four rounds.
[The present results](runs/vm.md), from 25 rounds, are + 0.71 and + 2.3 s, and their runs differ by more than 0.5 s. So we cannot show that the changes below made a new command any faster.

## Method

We traced every fault, disk read, push and request of single resumes, and profiled the agent under ten resumes on three cores. The machine's load average was 100 to 600,
so we went by counts and by time inside the agent. The meter of idle cores always says "busy" on such a machine, and was overridden for the traces of a lone resume.

## What we changed

**Opening took two round trips.** The first fetched the indexes. The second fetched the working set's list and the description of the VMM, and both QEMU and
the first stage waited for it. Hidden files are already stored at the beginning of a layer, so a volume now asks for the first 64 KiB of each large layer together with the indexes.
The wait for the list fell from 31 ms to 8 ms. The price is one more request for each layer above 256 KiB. We first chose 32 KiB, but an older sandbox's list had grown to 39 KiB.

**Pages were pushed twice.** A region that is pushed after a few faults usually overlaps the working set, and the chunks that were pushed after those faults. The agent
now remembers what it has pushed. A fault on such a page shows an eviction, and clears the marks of its region. The gain in processor time was within the noise of our runs.

**Faults queued inside the agent.** Go lets only GOMAXPROCS threads run at once, and a thread that waits in the kernel counts against that for a while. With four cores, the threads
that read the FUSE device, push pages and decode a working set left no room for a fault or an API call. The agent now raises GOMAXPROCS by 16, and lets the kernel schedule.
The pools of workers are still bounded by the number of cores. These are the median first answers of ten resumes on three cores, in three alternating rounds:

| Before | With the two changes above | With this too |
|--:|--:|--:|
| 1.57, 1.95, 1.83 s | 1.58, 2.03, 1.43 s | 1.44, 1.39, 1.57 s |

**A disk's reads waited for decoding.** The disk-heavy command makes 3,900 reads. Only a dozen wait for the store, for 0.3 s together. The others took 725 and 752 ms in the agent, mostly
to verify and decode a chunk for its first reader. An idle host now decodes a region of 2 MiB after its fourth read, and they took 377 and 411 ms.
The rest of that command's cost is a round trip through FUSE for each read, because the mount has no read-ahead, and about 800 faults on memory that the guest had not used before.

## What we left alone

- **The first stage is seven times what a first answer needs.** It pushes 24 MiB, for which it fetches 14 MiB and decodes 36 MiB. Page tables cannot tell a page that was touched from
  one that the kernel mapped beside it, so we know no way to learn a smaller set from a stock VMM. This is most of what a crowd waits for.
- **The agent's own work can make the host look busy.** In one trace of a lone resume, the third stage was not pushed, although the fill ran at full speed straight afterwards. The command then had 310 faults, which
  took 35 ms in the agent. Subtracting the agent's own time from the meter would hide a crowd from it, because the agent outranks the VMs.
- **Go's monitor thread took 12 to 23% of the agent's samples**, in timers that are expensive in a virtual machine. More timer slack for that one thread might help, but Go gives no way to name it.
- **Large writes are copied three times**, where a local file needs one copy: into the mount's page cache, into the agent, and into the overlay. In a profile, the first two cost 0.9 and 0.5 times a whole local write.
  Splicing would save part of the second, about a tenth of the total. FUSE's write-back cache would take both off the guest's path, but a checkpoint would then have to flush
  the disk while the VM is paused. Answering before the overlay has the bytes would lose writes when the agent is killed. We built none of these.
- **An old sandbox's working set lies in more chunks.** After about 350 checkpoints of the real guest, at depth 22, the first stage took 107 requests and 16 MiB, against 67 and 14 MiB at depth 7.
  The requests run at once, so this did not justify storing a copy of the pages.

## A mistake in the count of uploads

At commit c9eb123 the agent seemed to upload 7.6 MiB for a generation (1.8 to 41), where `push` uploaded 6.7 (1.8 to 15), restic 37 and zstd 379. One checkpoint in each run had 20 to 28 MiB too many.
The proxy was counting the bucket's ballast, which the nodes enlarged at about that moment. It now leaves the ballast out, and the two upload the same.
