# Deleting needs proof

## The problem

The first design had one rule for an object with no row: it is a *stray*, so condemn it. The rule was made for
an upload that lands after its layer was deleted. It was wrong because it reads a fact about the catalog, that it has
no such row, as a fact about the world, that nobody needs the object. Those are the same only if the catalog has
never forgotten anything and is the only one of its kind. Nothing checked either.

A second mistake made the first one total. Strays were bounded by "a serial that this shard has issued", but each new
epoch raised the counter to the clock, to keep keys unique after a forced start. So every catalog claimed to have issued every
serial from before the present moment.

A million simulated schedules found nothing, because the simulation had one history of each shard. An outside
reader asked what an operator might do, and at 8dea747 got these:

| What was done | What happened |
|---|---|
| The nodes' directories were copied, and the copy was started | It deleted 50 of 50 published, held snapshots in 2 s. |
| Two clusters were founded on one bucket at once | Each deleted the other's layers. |
| Two of three disks were replaced by empty ones, as the runbook said | The layers under 30 of 30 running VMs were deleted. |
| One 404 reached nodes with empty disks | The shard was founded again, and deleted all that the backup needed. |
| One in ten requests got a false 404 during a recovery | Intact snapshots were dropped. |
| A clock had once been an hour fast, and a start was forced | Object keys, snapshot IDs and hold IDs were issued twice. |

Protecting strays alone would not have been enough. A stale catalog also deletes layers that it *does* know, because it
lacks the holds and children that came later.

## What was built

Three rules, I13 to I15 in [ARCHITECTURE.md](../ARCHITECTURE.md). [modelling-ownership.md](modelling-ownership.md) has the
model. They replaced four older mechanisms: the clock in the counter, a range of serials for each restore, a marker for each
founded shard, and a two-second lease on deletion that a restore waited out. A restore, a forced start, a takeover and a
lost majority are now one path, which settles by itself, because settling no longer destroys anything.

## Choices

These were decided by reasoning and in the model, not by building each.

**Hold IDs have no random bits.** Pins must go on after a failover while the bucket is down, so holds cannot wait for a
block. Random bits would have cost five bytes in every hold, token record and reply. But two histories can only part at a cold
start, and after one the shard needs the bucket anyway. So it claims a block before it grants, and the counter is then its
own. The price is that uniqueness rests on the engine noticing every cold start. `lab/model/serial.go` lists the conditions.

**No replica claims a block ahead.** A spare block can be lower than one that a later leader has used, and the counter must
rise. Keeping spares fresh would cost a claim from every replica at every change of leader. Instead the first new layer of
an epoch waits for one PUT. Pins do not.

**The proof of a write is only in memory.** A new epoch writes at once, so storing it would gain nothing, and a copy would inherit it.

**A dead chain is condemned at once.** Under the old rule a parent was condemned only after its child's deletion, so each of 60
layers would have waited for its own write of the record, at one a second. Now a condemned child moves to a table of its own,
where it delays its parent's deletion and not its condemnation. The parent's entry in the queue is passed over, and the sweeper
that confirms the last child picks it up. Putting it at the end of the queue again was the first idea, and is wrong: under load
it would wait behind fresh entries for the next write, at every level.

**Recovery asks about every layer, and does not list.** A stale listing shows objects that the lost commits deleted. Asking only about
leaves would be enough for deletions of our own, since those go leaves first, but saves only about three quarters. Verifying
a head when it is first pinned would let the shard grant at once; it is the better design for a very large shard, and was left
because it needs a second way to say what is known. With 256 requests at a time and 20 ms each, 11 million layers
take about 15 minutes. That is a calculation, and was not measured.

**A snapshot with a missing layer is left out of listings.** Showing it with a flag looked more honest. But a tool that keeps the
newest of a listing would keep the broken one and delete the last good one. It is listed on request, and `GetSnapshot` shows the flag.

**A missing layer outside a recovery refuses no pin.** One false 404 would otherwise become a wrong answer. It stops deletion until the
object is seen again, which needs no operator.

## Flaws found on the way

The first two are in the rules as they were handed over, and the model has a variant for each.

- **Resuming before accepting lost data.** A link whose parent has lost its row or its seal gets no hold. If that parent's shard
  resumed deletion, it freed the rest of a chain that nobody had given up. `gc resume` is now refused while any shard has a missing layer.
- **"No shard is foreign" was empty** when it came from a shard that had not read its record lately. Each shard must now have found its
  record after its own wait, and one that does not answer keeps the others waiting.
- Accepting a loss removed the mark before the descendants were dropped, and for that moment another shard was told that the chain was whole.
- A catalog with no rows at all, taken over, issued holder numbers from 1 again.
- The scrub turned a false 404 during a recovery into a finding that only accepting the loss could clear. Damaged layers are now read again too.

## What a second reader found

A reviewer who had written none of this asked again what an operator might do. Each of these was reproduced, and has a test.

| What was done | What happened | Now |
|---|---|---|
| A standby that lacked a second of commits was promoted | It won the record, and deleted the layers under 10 of 10 holds while `status` was reporting its five unaccounted objects. | The search after a cold start pauses deletion. |
| Old disks of one shard won the record | They deleted the parents of another shard's snapshots, which went on being granted. | Links repeat their pins in that search. |
| One table of PostgreSQL was emptied with `DELETE` and filled from a dump, under running nodes | There was no cold start. The leader wrote its newer state over the older rows, so the later layers counted as issued and had no rows. Six published snapshots were deleted as strays, and all was "well". | A trigger refuses the `DELETE`. |
| `prune --keep-last 1` ran while the newest snapshot had an alarm, or while a restore was settling | It kept the broken snapshot and deleted the last good one. | It asks for a listing that is refused in both states. |
| A restore had as many shards as the backup, but fewer than the cluster had since | The objects of the other shards were never reported or deleted. | The command counts the ownership records. |
| `doctor --restore-marker` was given a file with the first of two stores | It wrote "store 1 of 1", and the real configuration was then refused. | The ownership record says how many buckets there are. |
| A false 404 hid the record of a shard whose joining was lost | Settling left that shard out, and its links' parents lost their holds. | The engine's count of shards is a second witness. Both would have to be wrong. |

**Why a search, and why so narrow.** The first idea was to pause on any unaccounted object. But a copy that ran for a moment
leaves such objects too, and the original must need no operator. A copy issues only from a block that it has claimed itself. So an
object in *our own* old block, beyond our counter, proves that we have lost commits, and nothing else can put one there.
It costs one listing of each spread, and one repeated pin for each link, inside a wait that needs every shard anyway.

Running settling's whole pass was the other idea. It marks every shard as having gone back, which starts the search for forgotten
holds, and that *releases* links' holds. A crash of a healthy cluster should not switch on more deletion.

Delaying only the DELETE was not enough, because a condemned parent never lives again. So nothing is condemned during the search.
The first version made a shard that was not yet founded wait for pins that it could not take; the simulation found that in 24 seeds.

The wait and the search [were later rebuilt](waiting-while-leaders-move.md), because they did not end on sixty machines.

**Left as it is.** Lost commits that uploaded nothing and made no link leave no trace. Rolling back the catalog and the buckets together issued
8 of 10 snapshot IDs again, and nothing is left that could know; [the guarantees](../docs/reference/guarantees.md#what-it-assumes) now say so.

## Two repositories issued the same IDs

A third reader found a cost of taking the clock out of the counter. Every repository began at block 1, so the first snapshot, layer and hold
had the same IDs in all of them. An operator who deleted a snapshot of the staging cluster, with the production cluster's address still set,
deleted an unrelated snapshot there, and the earliest ones tend to be templates. A release ended a stranger's hold in the same way. Only holder IDs
were safe, because they are signed. The clock had hidden this, since two clusters are never founded in the same millisecond.

Now a repository begins at one of a million blocks, which its random name chooses. Sending that name with each call would be exact, but would not help
somebody who types an ID. Signing all IDs would make them longer. The price is that a serial takes eight bytes in a row, as it did with the clock, and not six.
Two repositories can still meet in a block, with a chance of about two in a million for each epoch that a shard has had.
