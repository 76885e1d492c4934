# No more reserves

## The problem

A squash, a rule and `prune` delete a snapshot in favour of others. While a restore or a forced start could lose those others, the deleted
snapshot left a *reserve*, from which a recovery revived it, and each name remembered a *path* of copies to go back along.
That bred 29 bugs, of which four were still open. It also kept a squash from freeing space until the next backup, and all three from
freeing any while one node was down.

With [the log in the bucket](../docs/internals/log.md), a successor's shard confirms it only once it is shipped (W1). The deletion is decided after that.
So no recovery has the deletion and lacks the successor, and the mechanism guards against nothing.

## What went, and what stayed

Reserves, revivals, paths, the notes of moved names, the wait for lagging replicas, and each shard's note of the last backup are gone.
Moving a name to a copy takes one call between shards less, and so does not wait for a second shard's write.

My first guess was that `CheckCopy`, `CheckKept` and `ConfirmSuccessors` would go too. They stay. The first two read the successor's bytes, which the
store may have damaged. The third keeps two deletions from each relying on the other's snapshot. Neither has to do with lost commits.

**What is given up:** going back in time on purpose no longer finds the layers of what was squashed since. That was already so for every other deletion.

## The upgrade

Until a shard has a base, only the earlier version's backup can bring it back, and that may lack a copy.

| Option | What goes wrong |
|---|---|
| Drop the reserves in the migration's pass, like any other table | If the disks are lost before the first base, the backup names originals whose layers are gone. The earlier version would have kept them. |
| Condemn nothing until the shard's own head names a base | The copy may be on another shard, which an earlier version still leads. The same loss remains, also for squashes during the upgrade. |
| Refuse to confirm a successor on a shard with no base | An earlier version's leader confirms it anyway. Refusing on the asking side would make squashes fail throughout an upgrade. |
| **Condemn nothing until every shard has a base, and end the reserves then** | Deletion is late by as long as the upgrade takes. `status` says so after 30 minutes. |

Two more cases came up while reading the old task.

- A reserve also waited while its copy had a missing layer, so it may hold the only whole files. The migration therefore asks about the successors.
  If one is damaged, was given up, or was never published in this history, the original goes to the trash for 30 days, and the node logs that.
  Reviving it would undo an acknowledged deletion on the word of one 404, and waiting would keep the migration from ever ending.
- In a full bucket, a first base used to wait for room. With nothing condemned, no room would ever come. So a first base may now use the ballast.

A copy with no row counts as deleted if its serial was issued. That very rule once [lost data](bugs/a-reserve-outlived-its-copys-tombstone.md), because a backup still needed the reserve. It is safe now that all shards have bases first.

One case is left, and only while the versions are mixed. An upgraded shard 0 no longer tells an earlier version's leader that a name has moved to a copy. If a rule then deletes
the original before the squash does, that leader makes no reserve. If every disk is then lost before the upgrade ends, the backup lacks that snapshot's layers.

## The lists of deletions

Before each batch of DELETEs, a shard read and rewrote a list in the bucket, committed twice, and then waited for a record. A restored catalog read that list
to learn which layers a late DELETE might still take. A recovery now has every condemnation that led to a DELETE, so only a salvage can meet that case.
It waits 20 minutes instead, after which the store refuses the signatures.

I meant to delete the backdating of signatures with the lists. But without it, a leader that is frozen between choosing a layer and signing could wake after any wait.
So it stays, and a DELETE that keeps failing asks for a new record, or its signature would grow too old.

The migration removes the old lists once every shard has a base. Until then an earlier version's restore could still need them.
