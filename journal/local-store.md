# The local store

## The problem

A local cluster needs an S3 server that enforces signatures, checksums and create-only PUTs. versitygw
does, but it never syncs. A layer is sealed on the store's word, so a power cut could take a published
snapshot. And on one machine the store competes with the nodes for CPU and for the disk's flushes: the
benchmark wants about 10,000 PUTs, HEADs and DELETEs a second.

Syncing after versitygw's PUT is not enough. The file gets its name first, so a HEAD or a 412 can vouch
for it in between, and a power cut can leave a file with the right size and checksum attribute but not the
bytes. The posix backend's one hook runs before it writes the checksum.

So versitygw keeps the protocol and the listing walk, and `files.go` writes, reads and
deletes objects itself: sync, then name, then sync, with the key locked for the last two.

## How to sync

All numbers are from 2027-01-04, on 32 cores, a virtual disk and ext4 **without a journal**, mounted with
`discard`. First a throwaway program with no HTTP, on a quiet machine: 64 writers, 8 KiB files in 128
directories, one run of 2 s each.

| | Files/s | CPU a file | p99 |
|---|--:|--:|--:|
| fsync the file, rename, fsync its directory (shared) | 5,500 | 1,610 µs | 28 ms |
| A shared `syncfs` before and after the rename | 10,700 | 170 µs | 10 ms |
| A shared write-ahead log, its checkpoints not counted | 16,500 | 290 µs | 8 ms |

Sharing a directory's fsync gains little, because keys are spread over directories on purpose. The log is
fastest, but it writes everything twice and needs replay. `syncfs` is simple and cheap, but waits for
every other program's dirty pages: single calls took 0.4 to 0.9 s when there were many. So up to 8 callers
use fsync, and a crowd shares `syncfs`. A test or a demo then seldom waits for a compiler.

## The whole store

`BenchmarkLifeOfAnObject`: 128 clients, 8 KiB objects, deletes in batches of 100. **The machine was busy with
other work** (the load average is given), and each row is one run. Trust the CPU more than the rates.

| | Load | PUT/s | HEAD/s | DELETE/s | Store's CPU for a PUT, HEAD, DELETE |
|---|--:|--:|--:|--:|--:|
| One staging directory, rename | 60–77 | 1,300 | 34,000 | 15,000 | 7,430, 230, 210 µs |
| 64 staging directories, link | 45 | 4,400 | 23,000 | 12,000 | 1,530, 250, 260 µs |
| **16 scattered ones, link, GOGC 800** | 38–48 | **8,900** | **58,000** | **15,000** | **760, 150, 200 µs** |
| The same | 20–49 | 5,200 | 17,000 | 8,000 | 760, 170, 290 µs |
| The same | 98 | 3,500 | 17,000 | 5,400 | 1,000, 230, 430 µs |
| The same, but always fsync | 49–85 | 2,500 | 14,000 | 6,400 | 2,930, 230, 350 µs |
| versitygw's posix backend, **no syncs** | 85–98 | 3,800 | 7,800 | 2,800 | 1,880, 360, 760 µs |

**A wrong guess:** that the syncs would be the cost. In the first version, 85% of the CPU was kernel threads
spinning on locks. A rename between directories takes one mutex for the whole file system, and ext4 without a
journal, while it holds the directory's lock, steps over each lately freed inode (`recently_deleted`) to find
one for a new file. Links, and staging directories that `chattr +T` puts in different block groups, removed most
of that. The throwaway program missed it, because it renamed within a directory and had deleted nothing.

What is left of a HEAD is mostly versitygw's routing and signature check. More than half of a DELETE is the
synchronous discard. `--stores` adds processes but not disks.

## What the fault tests found

Torture seeds 12, 13 and 15 lost their stores in the same seconds, on a machine whose disk other programs had
saturated. The shared `syncfs` seems to have waited over 100 s for their dirty pages. Clients timed out and retried, each
abandoned PUT kept a socket and a file, and at 20,000 descriptors `accept` failed, which ends versitygw. We had
seen `syncfs` take 0.9 s and had wrongly taken that for the worst case.

Now a caller waits 250 ms for a shared sync, then uses fsync, as do all others for 10 s. PUTs under way are
bounded, and get 503 beyond that. Connections are bounded by the descriptors there are. The table above is from before this.

## What we chose not to do

- **Sync a DELETE.** An object that comes back is a stray, which the reconciler removes.
- **Remove empty directories.** There are 32 for each shard, and without removal there is no race with a PUT or LIST.
- **Call `syncfs` at start**, to cover names that a killed run had not synced. It would make each start wait for other
  programs. Each directory is synced when it is first used instead.
- **Copy objects or keep bucket policies.** Tidemark uses neither. They answer "not implemented".
- **Sync the parts of a multipart upload.** Only its completion vouches for anything ([multipart.md](multipart.md)).

## How we know

`files_test.go` checks the order of syncs against a model of the disk. It failed, as it should, for each of four
mutants: no sync of the file, no lock for readers, no sync on first use, and no sync of parent directories.

`make power-cut` kills a loaded store on a loop device, and checks a copy of the device after `e2fsck`, with and
without a journal. None of 11,831 objects that a PUT, HEAD or 412 had vouched for was lost, and no other was torn.
With the file's sync removed, all were lost or torn. It does not model a disk's own cache, so the extra flush
after `syncfs` rests on our understanding of ext4 and not on a test.
