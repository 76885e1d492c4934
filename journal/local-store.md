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
deletes objects itself: sync, then name, then sync, with the key locked for the last two. Objects of up to
128 KiB now go [through a log](#a-log-for-small-objects) instead, and the shared `syncfs` of the next three
sections is gone. It was last in be75477.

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

## A log for small objects

On one machine the store's files [filled the disk's queue](log-sync.md), and the catalog's syncs waited
behind them. Most of those files live for under a minute. So a small object is now appended to a log, with one
write and one flush for all that wait, and its file is left in the page cache. A checkpoint syncs the files
that are still there a minute after their segment ended, 16 at a time, spread over most of the time that the
segment took to fill. Segments are written over, so the log needs no new blocks and no discards.
A commit has since got [a second flush](bugs/the-local-stores-replay-lost-objects.md), which the figures below do not include.

One quiet 32-core machine, 20 million layers, 8,000 references a second, alternately on one cluster. The old
runs measured 50 s. The new ones measured 120 s, to include checkpoints. The disk's figures are for 20 s
periods once deletions had begun.

| | be75477 | 99f8a5b |
|---|---|---|
| Pin p99 in the worst 10 s, ms | 61, 90, 75 | 26, 13, 14 |
| Pin p99, ms | 23, 45, 35 | 18, 11, 11 |
| Add p99 in the worst 10 s, ms | 66, 101, 84 | 36, 19, 18 |
| Publish p50, ms | 54, 57, 49 | 19, 15, 15 |
| Writes a second, the Raft logs' included | 37,000 to 42,000 | 13,000 to 17,500 |
| Each takes, ms | 1.1 to 1.6 | 0.15 to 0.4 |
| Discards a second | 1,900 to 2,500 | under 30 |
| The store's cores | 3.8, 3.9, 3.9 | 4.6, 4.2, 4.2 |

The host was short of CPU in the first new run. An early version served 15,000 a second with 3 million layers,
but at a p99 of 975 ms, with the disk under 80% busy and about 26 cores in use.

**The costs.** An object that lasts is written twice. The log takes about 3.5 GB at this rate, by calculation,
and at most about 9 GiB before small objects are synced one by one again. It gives way on a full disk. A deleted
object's bytes stay in it for about two minutes. About 1 GB of pages is dirty. The store's CPU did not fall, and
we did not find out why it is over 1 ms an object. Large objects now always use fsync. A real bucket gains nothing.

**Not measured:** a kernel that writes dirty pages back after 30 s, which is the default. This one waits 600 s.
There about half of the short-lived files would get blocks, in the kernel's own bursts. Nor did we measure a
start with a full log, or try other values for the pace and the gap between commits. Recycling files was not
built: a GET in flight could read the next object's bytes, and the discards are gone without it.

**A kill is not a power cut.** A replay after a mere kill would undo what someone had done to the files by hand.
So the store notes the boot and the mount, and replays only if they have changed or a sync has failed. Before
Linux 6.8, and on file systems that we do not know, it always replays. A clean stop empties the log, if it is given the time.

### What e2fsck did to synced files

We added deletes and large objects to `make power-cut`. With a journal it always passed. On ext4 without one it
failed in three ways, and the model of the disk had seen none of them.

1. **A directory moved.** It had the inode of a removed file whose name was still on the disk, and e2fsck kept
   that name and cleared the right one. Now removals are synced before a new directory is relied on.
2. **The whole log vanished,** in 6 runs of 16. Removed files still claimed blocks that had been given away.
   e2fsck made copies for them before it had found the log's directory, and put one on top of it. Now, without a
   journal, a removed file that has blocks is synced before they are freed.
3. **A new directory's logged objects were lost,** in 1 run of 38. We did not have the image. Our reading is that the
   directory's name reached the disk and its inode did not, so that it came back as a file. Now it is synced before the first record.

After the last fix, 14 runs of 14 passed without a journal. That is too few to prove the third. And another
program's removed files could do the first two to us. **Give a store that matters a file system with a journal.**

## The nodes' side

minio-go builds a request and derives the day's key for each presigned URL. `presign.go` does neither, and a
test requires the same URLs from both. On a very busy machine a PUT's URL took 53, 45 and 22 µs at be75477, and
4.2, 4.5 and 4.2 µs at 99f8a5b. The HEAD before a seal uses such a URL too. No gain shows in the nodes' total CPU in
the runs above. A profile of versitygw was flat, with signatures at 16%, so it was left alone, as was the batch DELETE.

## The clients that come with versitygw

versitygw brings clients for LDAP, Vault, Kafka, NATS and RabbitMQ into the product, although the local store configures none of them.
We looked for a way to leave them out of version 1.8.0, and found no clean one. These are plain builds for linux/amd64 on 2027-01-05:

| | Binary, MB | With gzip, MB | Modules | Under MPL-2.0 |
|---|--:|--:|--:|--:|
| **As it is** | **74.7** | **32.4** | **112** | **5** |
| A private copy of versitygw, with those clients' six files replaced by stubs | 71.9 | 31.1 | 96 | 0 |
| No local store at all, which bounds what any rewrite could save | 59.9 | 25.9 | 78 | 0 |

- **Import less of it.** Its S3 server needs the package `auth`, which has the LDAP and Vault clients, and the package `s3event`, which has the other three.
  No build tag leaves them out. Its signature check is in an internal package, so we cannot call that alone.
- **Replace it with a copy, or replace the clients with empty modules.** That saves 4% of the binary. But `go install` refuses a module with a `replace`
  directive, and we would have to carry the change through each of versitygw's security fixes.
- **Write the S3 protocol ourselves.** That could save up to 20%. We would have to write signature checks, chunked uploads and bucket policies. Worse, our own
  code would then check the signatures that our own code makes, and a mistake common to both would pass every test that uses the local store.
- **Put the local store in a second program.** Then `tidemark up` would no longer work from one file.

So they stay. If versitygw ever puts them behind build tags, use those. The second row was only built, and no test was run on it.

## What we chose not to do

- **Promise that a DELETE is durable.** It waits for its record, but succeeds without one on a full disk. An object that comes back is a stray, which the reconciler removes.
- **Remove empty directories.** There are 32 for each shard, and without removal there is no race with a PUT or LIST.
- **Call `syncfs` at start**, to cover names that a killed run had not synced. It would make each start wait for other
  programs. Each directory is synced when it is first used instead.
- **Copy objects or keep bucket policies.** Tidemark uses neither. They answer "not implemented".
- **Sync the parts of a multipart upload.** Only its completion vouches for anything ([multipart.md](multipart.md)).

## How we know

`files_test.go` checks the order of syncs against a model of the disk. It failed, as it should, for each of four
mutants: no sync of the file, no lock for readers, no sync on first use, and no sync of parent directories.

`log_test.go` runs random steps on that model, and cuts the power of a copy before every sync. `make mutants` plants
[18 bugs](evidence/mutants.md#the-local-store) in the store, and each is caught.

`make power-cut` kills a loaded store on a loop device, and checks a copy of the device after `e2fsck`, with and
without a journal. Before the log, none of 11,831 objects that a PUT, HEAD or 412 had vouched for was lost, and no other was torn.
With the file's sync removed, all were lost or torn. It now also deletes, cuts again after a replay and after a stop,
runs until segments are written over, and fills the disk. It does not model a disk's own cache, so the extra flush
after `syncfs` rests on our understanding of ext4 and not on a test.
