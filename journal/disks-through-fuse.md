# Should the kernel cache a volume's disks?

The target is half the speed of a local file, for a guest's cached disk. The plan was direct I/O: a guest has a page cache of its own, and the mount's read-ahead is one page, for the sake of memory. We built that first (05d9339), measured it, and then let the kernel cache the files (cd3c93e).

All figures are from one machine of 32 cores that others were loading heavily. That hurts a round trip to the agent far more than it hurts a local read, so take them as lower bounds, and as rough. The two versions were not timed alternately.

## In a guest

`make bench-vm ARGS=disk`, QEMU under emulation, as a percentage of the same guest on a local file. Medians and ranges of seven paired rounds, at a load average of 70 to 110:

| | Direct I/O | Cached |
|---|--:|--:|
| Read, 1 MiB | 40 (34 to 99) | 66 (39 to 161) |
| Read, 4 KiB at random | 71 (33 to 121) | 93 (32 to 137) |
| Write, 1 MiB | 45 (39 to 112) | 41 (32 to 59) |
| Write, 4 KiB at random | 66 (31 to 74) | 66 (41 to 109) |

Three earlier rounds at a load of 700 to 800 gave 19, 49, 76 and 81 for direct I/O, and 114, 94, 30 and 49 cached.

## On the host

`make bench-agent` runs `fio` on the mount and on a local file in the page cache. Percentages, as medians of three paired rounds, at a load of about 70:

| | Local, MiB/s | Direct I/O | Cached: read again | Cached: first read, or write | Cached, opened with `O_DIRECT` |
|---|--:|--:|--:|--:|--:|
| Read, 1 MiB | 23,000 | 9 | 28 | 4.5 | 7 |
| Read, 128 KiB | 17,000 to 20,000 | 6 | 32 | 4.7 | 7 |
| Read, 4 KiB at random | 2,500 to 3,000 | 2 | 104 | 1.6 | 1.9 |
| Write, 1 MiB | 12,000 | 18 | | 10 | 13 |
| Write, 4 KiB at random | 130 to 240 | 20 | | 28 | 26 |

A local read of 4 KiB takes 1.5 µs, and a round trip to the agent took 60 to 80. No tuning of the agent closes that gap; only not asking it does. Large reads from the kernel's own cache still reach only a third of a local file's speed. We guess that the local file has large folios and FUSE has single pages, and did not check.

## The choice

Cached, because it meets the target for reads in a guest, and costs writes little there. Firecracker cannot ask for `O_DIRECT`, so the default matters. **Large writes in a guest still miss the target, and on the host all but small repeated reads do.**

What it costs: first reads and large writes take up to twice as long on the host, and a block that was read can be in the page cache twice. That memory can be reclaimed. With QEMU, `cache=none` avoids both.

## What it broke

On a full disk, the bytes of a write that had failed with `ENOSPC` could be read back. The kernel keeps them in its cache, so a VM would have seen data that no checkpoint has. The test of a full disk found it. The agent now drops those pages before it reports the failure.

`memory.diff` and `state` stay uncached, because a checkpoint of QEMU changes them without the kernel's knowledge.

## The agent's memory

With 20 different volumes, each read whole, written with 64 MiB and checkpointed, twice and all at once, the server's peak was 463 MiB under `--max-memory 1GiB`, and 231 MiB under 256 MiB, in one run each. The smaller setting took 10 s instead of 6.
