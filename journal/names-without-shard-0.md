# Names without shard 0

## The problem

With shard 0 down, pins by ID and checkpoints went on, but no VM could start from `python:latest`. Sandboxes' names were already spread over the shards.

`GetName` promises the name's present value. A stale one starts a VM from an image that its owner has replaced, and nothing would notice, since that snapshot may still exist.
It also works while the bucket is down (W4). Both had to stay.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Hosts or nodes cache names, for use in an outage | It gives stale answers. |
| The same, with leases | Safety would depend on clocks, and every move would wait for a lease. |
| Hash the names over the shards | Each name still needs one shard. Quotas, listings, the order of settings and I11 would all have to span shards, and the rows would move during an upgrade. |
| Five replicas for shard 0 | That makes an outage rarer, and changes nothing during one. It can be added. |
| The snapshot's own shard has the copy | Readers must search for it. And a name could not be moved away from a shard that is down, which is when one wants to. |
| Shard 0 sends a log of moves to two shards, and a move counts once one has it | This was the first design. Shard 0 cannot tell whether a move whose reply is missing has been read elsewhere, so `GetName` would have to wait for that shard's bucket, against W4. |
| **Two shards have copies, and one must drop its copy before the name changes** | Chosen. |

Withdrawing first leaves every read on shard 0 as it was. The rule is in one place too: `names.Remove` undoes any decision that would change a name with copies.
A reader needs both copies and a writer either, so the loss of any one shard stops no read, and only that of shard 0 stops changes.

A keeper stores no tombstones. One number, the highest version that was withdrawn, refuses all late copies. If it refuses a good one, shard 0 offers that again.

## What it gains and costs

| | Before | Now |
|---|---|---|
| `GetName` while shard 0 has no leader | Fails | Two calls side by side, after at most 250 ms |
| `GetName` otherwise | One decision | The same |
| Moving a name that has stood for a second | Three waits for the bucket | Four |
| Moving a name while shards 1 and 2 are both down | Works | Fails |

Copies are made once a second, in batches, so a name that moves all the time pays for about one withdrawal a second.
A name that was set in shard 0's last second, or whose change was begun and abandoned in its last 30 s, has no copy. The copies also cannot say that a name does not exist. Those reads get `unavailable`.

## Checks

The model `copies` has 28,813 states and five broken variants. The simulation reads half of its names from the copies, wherever it has three shards.
Its ordinary renames seldom left a name alone until it was copied: 9 of 100 schedules read a copy. So the family `NameCopies` has a client that waits for that.

## Keeping the three apart

The planner spread all shards alike, so one node could lead all three, and after growth they could share all their nodes.
For these three it now ranks nodes by zone, then by how many of the other two they have, and only then by load. One of them moves at a time.
A chain of handovers may pass through a node that leads one of them only by taking that one away. A separate pass alone would have been undone by the next balancing.

Nodes gossip that they plan so, and none does until all do. A leader of the earlier version would otherwise move its shard back.

## Not done

A host that has never registered still needs shard 0.
