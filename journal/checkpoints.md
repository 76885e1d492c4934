# Checkpoints of a volume, through crashes and merges

## The problem

A checkpoint changes three things that cannot change together: the catalog, the volume's record of which chain it is on, and
its overlay. The process may die between any two. `push` also took five calls to the catalog and read every index again, which
is too much for something that happens every few seconds.

## One rule for holds

Every hold has a random owner in the SDK's journal, and is kept exactly while some record names that owner. A hold is taken
before the record is written, and released after it is replaced. On a restart, the journal repeats each request under its
token, and releases what no record names. That covers a half-uploaded layer, a merge, and a volume that was being opened or
closed, with no code for any of them.

The hold that `AddLayers` grants is already on the new head. So it becomes the volume's hold, and nothing is pinned. A checkpoint
waits for two calls to the catalog that change it, and the store sees its PUT and the node's HEAD. Two reads then
[confirm the hold and the snapshot](bugs/a-volume-dropped-its-writes-for-a-checkpoint-that-was-lost.md). The release of the old hold follows in the background.

## A publish whose outcome is unknown

| | |
|---|---|
| Forget it, stay on the old chain, and put its blocks in the next checkpoint too | The bytes are right either way. But if it was published, it is a sibling of its successor and not an ancestor, so nothing keeps their ages in order. A request that arrives late could even be the younger, and "keep the newest" would then delete the later state. |
| **Record it first, and repeat it under its token until it has an answer** | One more write of the record, and the next checkpoint waits for that answer. It needs the catalog anyway. |

The second also gives a caller's own token one snapshot, across a crash.

Three mistakes were found on paper, and each has a test:

- A generation with no changes has no directory. After a restart its number would have been used again, and new writes dropped
  when the unfinished checkpoint turned out to be published.
- Folding failed checkpoints must stop at the one whose outcome is open, for the same reason.
- A catalog that has forgotten an `AddLayers`, as after a restore, makes a *new* layer when the journal repeats it. The first
  version took that hold for the volume's. Its test imitates the restore by swapping two records' owners.

Two planted bugs at first survived. One published a checkpoint after adding its pages had failed: the test's disk was still full,
so the publish failed anyway. The other left a mapped file without a hold: the test restarted the Manager, which pinned the chain
again. Code that heals itself hides faults from tests, so both tests now look before the healing.

## Merges are not recorded

A merged layer is held and sealed, and is nobody's chain until a checkpoint lies on it. That checkpoint's layer has the overlay's
changes, and whatever the layers above the merge decide. So there is one way to move a volume to another chain, and a restart
simply drops a merge. The price is that checkpoints which were taken during a merge are uploaded twice.

A merge that a checkpoint has waited for goes on if the checkpoint gives up. Otherwise a caller with a short deadline would never
get past depth 60. If the catalog cannot say which layers are shared, a merge that is not forced is skipped, because a wrong guess
copies a whole template.

## Memory

Twenty volumes each took four checkpoints of 24 MiB and a merge, all at once (`-bench Memory`; one run, on four cores, at a load
average of 65 on 32). The heap includes the cache's, which may take 64 MiB.

| `MemoryBytes` | Peak heap | Time |
|--:|--:|--:|
| 64 MiB | 53 MiB | 13.3 s |
| 256 MiB | 123 MiB | 6.8 s |
| No bound | 324 MiB | 6.3 s |

## 2,500 checkpoints

[The present results](runs/generations.md) are with the documents. This is about the first runs, at commit f37f86e, on a machine whose load average was 90 to 700. The targets were stored bytes within twice the readable ones,
uploads within five times the dirty bytes, and a last resume within 1.5 times the first. The aims were 1.5, 3 and 1.1.

- **Stored bytes** met the target, and the aim at the median. The worst moments were at 1.6, because a merge starts at 1.5.
- **Uploads** missed the aim, at 3.3 to 3.5. Against the bytes that the guest wrote they are below 1, but that credits merging with
  the work of compression. The figure that counts divides by the changed blocks, without zeros and copies, at the template's rate
  of compression.
- **The last resume** met the target for opening. Reading hot memory missed it in three runs of six, at up to 1.9 times. Hot pages
  are rewritten one by one, so each layer's chunks keep a few that are live, and all of those chunks must be fetched. The run that
  ended just after a large merge had 1.0. Merging more often would cost uploads, which are already above their aim. Later runs
  on a quiet machine, with the same policy, gave 1.1 to 1.4.
- **Depth** reached 43 on one host, against 18 when moving. With no time between checkpoints, twenty or more are taken during one
  large merge. A guest that checkpoints faster still would reach 60 and wait.

The first runs left the cache's read-ahead on. It fetched 6 MiB or more past the hot range, which hid part of the difference
between the first and the last snapshot.

## The long random runs

Sixteen runs of 8,000 moves, on three nodes that were killed 70 times, had 12,153 confirmed checkpoints, 5,406 that failed, 704 that
were published although their callers saw an error, 3,343 forks, 726 merges, 3,284 deaths of a Manager and 1,404 full disks. No byte was
wrong, and nothing was left in the catalog. A run on a real tmpfs that was filled again and again met 2,234 refusals, with the same result.
