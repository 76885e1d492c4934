# Crowds, herds and disks alone

When 2,000 hosts resumed one snapshot, each request backed off by itself, and the store refused 14 for each that it served. Every host also began to fill its cache at once, a megabyte at a time.
And a volume with no memory file got no prefetching, because that state was kept for each memory file.

All runs below had a store 20 ms away, and shared five cores with other tests. They are `TestMeasureAHerd` and `TestMeasureColdRandomReadsOfADisk` in `internal/agent`, with the tag `large`.

## A herd

Eight hosts get their share of S3's limit, which is 22 requests a second for each prefix. The guest is a stand-in that reads 3 MiB, all within a scattered working set of 24 MiB. Each row is one run.

| | First answers | Served | Refused |
|---|--:|--:|--:|
| 9613ef3d | 124 to 190 s | 4,212 | 139,338 |
| One window for the host, and a later fill | 67 to 130 s | 2,896 | 3,324 |
| Also a working set that is stored together, in parts under eight prefixes | 0.9 to 3.8 s | 406 | 186 |

So the window spares the store, but the time depends on how few requests a resume needs. A real guest also faults outside its working set, and will take longer.
The limit allows a burst of one second, which flatters the last row.

These designs for the window were rejected by reasoning, and were not built.

| Option | Why not |
|---|---|
| Limit the requests under way | One at a time is still 50 a second, and a host's share is under 3. |
| Add one for each success | One success would undo 26 refusals. |
| Pace first tries too | S3 limits each prefix, so a herd on one snapshot would delay the faults of every other VM. |
| Pace a prefetch after it has claimed its pages | A fault on one of them would wait behind it. |

## A disk alone

2,000 cold random reads of 256 MiB took 27.7 to 29.9 s and about 820 requests. They now take 2.1 to 2.2 s and about 140, in three runs each. That misses the target of 2 s on these cores.
The state is now kept for each volume, and follows its present chain. Before, it fetched from the chain of the memory file, which a merge makes useless.

## The fill

It now waits five seconds, and asks for up to 8 MiB at a time. A fault that meets such a request may wait 100 ms for it. The delay was not tuned, and its cost to a VM's first new command was not measured.

## Holes

A hole in a file that is mapped for writing may hide a store that is still in the page cache, and `cp` would drop it. Such a file shows no holes.
`push --diff` of a volume's file had been harmless, since it had no holes. It would now keep the parent's bytes where the volume has zeros, so `push` takes every file of a volume as whole.
