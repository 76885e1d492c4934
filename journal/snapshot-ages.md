# A snapshot's age, and what a squash owes to a deletion

## The problem

An outside review made `prune --keep-last 1` delete the newest checkpoint twice, with no fault. A snapshot's time was
the later of its token's and the node's. We had reasoned that "one wrong clock cannot make a snapshot look old", and
missed that making one look *new* deletes its successor. A host that was 30 s fast was enough. And a squash published
a new snapshot, so an old checkpoint became the newest. The same review deleted a snapshot during a squash, and the
data lived on as a nameless copy.

## Which clock

These options were reasoned through, not measured.

| Option | Why not |
|---|---|
| The node's clock alone | A leader that is a year behind makes `--older-than` delete what was just published. One that is a year ahead outranks everything for a year. |
| A clock for each shard that never goes back | One wild moment then puts every later snapshot of the shard in the future. |
| The token horizon | It is safe against one clock, but it lags by all the time that the shard had no leader. |
| The earlier of the token and the node | A slow host chooses its age. |

We chose the median of three: the node's clock, the token's, and the last time on which those two agreed to within a
second, carried forward by the monotonic clock. It stores nothing, so a wild clock leaves no trace. In
`internal/catalog/testdata/scripts/ages`, a node that is a year off either way and a host that is 4 minutes fast or 30
slow each give an error of 0.

A host and a node that are wrong alike still outvote the truth. Until some caller has agreed with a new leader, the horizon
stands in as the third clock. That lags after an outage, so the third clock is [never behind the store's](bugs/a-slow-new-leader-backdates-snapshots.md).

## Descent outranks clocks

The row of a head layer remembers the time of its latest snapshot. A publish looks up its chain for the latest such
time, which is usually the parent's, and comes at least a millisecond later. The layer outlives its snapshot, so deletion
changes nothing. A forwarded `AddLayers` carries the time to the link. We first thought of asking the parent's shard
at the publish, but that would make every fork depend on a second shard. So a parent which is published
only after its child was forwarded is ordered by the clocks, and its publish waits out their tolerance. A time in the future spreads only to descendants,
a millisecond each.

A merged chain does not descend from the checkpoint before, so `Publish` has `follows`. It takes an ID and not a time,
so that callers cannot choose an age. If that ID's shard is down, the publish goes on without it. A VM cannot take its
checkpoint again, and the order is then wrong only if the median was wrong too.

Siblings under a parent in the future tie, and so does a copy with its original. `prune` therefore counts a time, not
a snapshot. Breaking ties by ID would have let a squash's copy push a real checkpoint out of the last N.

## Squash and deletion

`copy_of` gives the new snapshot the old one's time, and is refused if the old one is gone. The catalog cannot check
that the content is the same, so a host can give its own snapshot the age of another with the same namespace and labels.

That check leaves a gap, because the two snapshots may be on different shards, and we have no transactions across
shards. So the deletion of the old snapshot is the point of decision: its tombstone records the copy that replaced it.
A squash that finds another deletion there removes its copy, and a user who finds a squash there is told the new ID.
A plain "was it already deleted?" would not do, because a squash whose reply was lost would take its own deletion for
somebody else's, and delete the only copy. A copy that has a name is never removed: `prune` may have deleted the
original just because its names had moved.

Two cases remain. A squash that is killed between publishing and deleting leaves both snapshots. And a user who finds
the copy in a listing, and deletes it in the instant between the squash's last look and its deletion, loses both.

## A publish that arrives late

A review lost confirmed data under `--keep-last 1 --per-label sandbox`. Host A's checkpoint timed
out, and A was frozen but not fenced. Host B opened the snapshot before it, and confirmed two checkpoints. Then A thawed
and repeated its publish in the background. That snapshot was dated on arrival, so the rule kept it and deleted both of
B's. Descent does not help, because the two hosts' snapshots are on different branches. We reasoned through these options,
and rejected them.

| Option | Why not |
|---|---|
| Date a snapshot by the time at which its head was added | A layer's row has no such time, so the stored format would change. |
| Date it by its token, but not before its parent | An old token looks the same as a slow clock. If B's clock were slow, its checkpoints would rank below an earlier one of A's, and one wrong clock would lose data. |
| Let a snapshot displace only those that are older than its token | It deletes nothing more than today, and is the most promising. But listings do not have the token's time, a squash's copy has a new token, and a slow host's snapshots would be pruned late. |
| Never repeat a publish in the background | A host that is frozen during the call, or a request that is delayed, does the same harm. And the volume would not learn of a publish whose reply was lost until its next checkpoint. |

They all force snapshots into one order, and some pairs have none. So a snapshot now records its writer, and when that began, and it counts only against
those that it is [certainly newer](../docs/how-to/tenants.md#what-keep-last-keeps) than. A model tried every interleaving of two writers with one wrong clock.
The rule lost nothing, except with a host whose clock was fast while the writers overlapped. So a writer asks a node for the time before it begins.
The publish's own token will not do as the beginning, because it is made after the upload. Nor will descent alone, because builds from one template
are siblings, and would never be pruned.
