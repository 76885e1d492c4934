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
own. The price is that uniqueness rests on the engine noticing every cold start. `model/serial.go` lists the conditions.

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
