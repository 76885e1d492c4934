# Two-phase deletion

## The problem

A layer is shared, and references to it arrive while the collector looks. A mark over 200 million
rows takes minutes, so whatever it finds is stale. One layer deleted early breaks a restore.

## Options

These were weighed on the record of other systems and in `lab/model/`, not by building each.

| Option | Who does it | Why not |
|---|---|---|
| Stop writers while marking | containerd, restic | Measured on containerd v2.4.2 before we began: the worst hold took 29–35 ms at 10,000 layers and 764–787 ms at 100,000. It grows with the live set. |
| Delete only what is older than a grace period | Harbor, Kopia, Iceberg | Safety then rests on clocks and on nothing being slow. Holds here last for weeks. |
| Reference counts | | One missed increment deletes live data, and nothing can check a count but a mark. |
| Let a pin rescue a condemned layer | | A DELETE that was sent cannot be recalled: `core/uncondemn` loses bytes in 16 steps. |
| **Propose, then recheck and condemn in the order of grants** | ours | |

## Choices inside that

**References are rows, not counts.** The recheck is two seeks, for "any head or child" and "any
hold". There is no number to drift, and `fsck` can check references against their owners.

**The full mark looks for tips.** The obvious mark builds the live set, which is 200 million bits at
best and needs random reads to follow parents. But layers form a forest, and each reference is a row
filed under the layer that it keeps. So there is garbage exactly if some layer has no reference at
all, and three sequential scans side by side find every such tip with no memory between pages. A
checkpoint is one number. Knowing the garbage *above* a tip would be no use, since it cannot be
condemned before its children are gone, and confirming a child proposes the parent anyway. Only the
dry run wants the total, and it walks up from the tips.

**Queues are keyed by arrival, not by layer.** Keying by layer would merge duplicates, but in an LSM
tree each poll would then wade through the tombstones of everything done lately. With arrival order
the reader keeps its place in memory, and starts from zero only after a failover. It also gives each
condemnation an identity: a slow sweeper's confirmation of an old DELETE cannot vouch for a stray that
was adopted under the same key since (`testdata/scripts/strays`).

**A failed key is not retried by the sweeper that met it.** It stays in the queue, and a separate
chore goes over old entries. So a key that fails for ever costs its own ancestors and nothing else.

**The alarm pauses one shard**, the one whose object is missing. Pausing all would need every shard
to be reachable, and `tidemark gc pause` does that.

**A bucket and a catalog must prove that they belong together.** Adopting strays has a nasty corner:
a fresh catalog pointed at a full bucket sees only strays. So the repository's ID is random, is part
of every key, and is claimed in the bucket with a create-only PUT; a shard records in the bucket that
it was founded; the collector does not start until the marker has been read; and a serial that the
shard has not yet issued is never adopted.

## What the tests found

**The full mark flooded its own queue.** Arrival order keeps duplicates, and I had thought them
harmless. But a tip stays a tip until its recheck, so a mark that is faster than the rechecks proposes
all garbage again in every pass. `TestFailoverDuringMarkAndSweep` (seed 1, on two cores under the race
detector) ended with 51,684 proposals for 5,269 layers, and the parents of deleted children waiting
behind them: 60 deletions a second with an idle store. Now the mark does not read its next page until
its last proposal has been rechecked.

**A lost DELETE reply cost a chain three seconds**, because only the chore for old entries tried again.
With half the replies lost, 60 layers took 170 s. A batch that fails as a whole now gets one more try at once.
