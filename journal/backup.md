# Backup and restore

## The problem

Shards share no transaction, so a backup has each from a moment of its own. The bucket is later than
all of them, because the old cluster went on deleting and uploading. To a restored catalog, every
object made since looks like a stray, and a parent whose link's hold is missing looks like garbage.
Loading the rows and starting the collector would delete bytes of snapshots that the backup has.

## What the skew does

| In the backup | What would go wrong | What we do |
|---|---|---|
| A link, and not its hold | The parent is deleted under its children. | Every link pins again. |
| A link's hold, and not the link | The parent leaks. | It is released after the resume, when the link's shard disowns it. |
| A link, and its parent is unknown, open or condemned | Its children list a chain that nothing keeps. | They are dropped. They are younger than the backup, or were deleted since. |
| A sealed layer whose object is gone | A pin succeeds and finds no bytes. | It is dropped, with all that rests on it, across links too. |
| A name, and not its snapshot's stamp | The snapshot can be deleted under its name. | Every name stamps again, or is removed. |
| A fence on shard 0 only | Its holds leak elsewhere. | The shards tell each other their fences again. |
| Not the latest holders | Their numbers are issued again: two hosts share an ID, and one's fence ends the other's holds. | The secret that signs IDs changes. |
| One side of a forward, or no record of a token | A retry is executed twice. | The same: the retry's holder is unknown. |
| Heartbeats are expected, and old IDs cannot send them | The fence agent turns the fleet off. | Nobody is watched. |
| An old serial counter, perhaps from a wild clock | A key is used twice. | Serials start at the generation times 2^55. |
| Nothing of a shard that was added later | Its reconciler deletes all its objects at once. | It starts paused if it has any. |

## Decisions

None of the rejected options was built; these are arguments, not measurements.

- **Shard 0 goes last,** and refuses to go earlier. Then it knows every holder, fence and shard that
  the others mention. Otherwise a hold could belong to a holder that nobody can name, and so not fence.
- **A new secret, not a gap in the holder numbers.** A gap must be wider than the unknown number of
  lost holders, and differ between two restores of one backup. With a new secret a host that has lost
  holds also finds out at its next call.
- **No grants until it is settled.** Serving at once would shorten the outage, but a pin could succeed
  on a chain with no bytes, and settling would race new links. The check is on the path of a holder
  that is not yet cached, so other grants do not pay for it.
- **Drop, do not rebuild.** A link has a copy of its chain, from which a missing parent could be made
  again. That would save only snapshots from the seconds of the backup itself, for a second way to
  make rows.
- **Rounds, with durable counts.** A loss crosses links in both directions, so all shards make passes
  until a whole round changes nothing. A pass's own count would not do: one that is repeated after a
  failover reports nothing, although its first try changed something.
- **Generations, and nothing deleted from the bucket.** The `founded` markers keep empty disks from
  starting a shard, and removing them would open that hole for a moment. Instead a restore creates
  `restores/N.json`, and generation N has markers of its own. It is also part of the name by which
  nodes know each other, so an old disk at a reused URL cannot join. An old node looks for the next
  generation before it deletes, at most 2 s earlier, and exits when it finds one. That is a second line
  only: a process that is frozen between the look and the DELETE still sends it, for a layer that a
  user had deleted in the old cluster.
- **One scan, through the engine's seam.** It is consistent on both engines, and needs one 8 MiB part
  in memory. Pebble's checkpoints would be faster, and of no use to PostgreSQL.

## An admin could make it delete early

At first `fsck` ran the rounds, and each shard believed its caller that they had ended. We tried what
that allows, on the skewed backup of `TestRestoreOfShardsFromDifferentMoments`: one pass on shard 1,
finish, resume. Shard 1 had released the holds of all links, no link had pinned again, and within five
seconds it deleted the parent of a live snapshot. Now a node runs the rounds, and the steps are calls
between nodes. A shard could instead have asked all the others before it finishes, but that is the
same rounds again, once for each shard.

## Pruning

The manual used to say: give the prefix a lifecycle rule. That was wrong twice. A rule by age deletes
the last good backup while the schedule is broken. And a shard that is added to a restored cluster reads
the manifest that the cluster came from, so after the rule had run it would never have started. Now the
schedule deletes by count, only after it has made a new one, and never that one.

## What was measured

One run of each, on 20 million layers (67 million rows, nearly all filler) in four shards on three nodes.
The data was in memory, and the machine's load was two to four times its cores.

| | Commit | |
|---|---|---|
| The backup, under 2,000 references a second | 80cf9c5 | 30 s and 1.2 GB. Each node grew by 0.4 to 0.5 GB. |
| Pin p99 in each 10 s | 80cf9c5 | 17 to 37 ms during it, and 17 to 121 ms at other times; the noise hides any cost. |
| `backup restore`, which reads all of it | 80cf9c5 | 8 s |
| Loading, until a node is ready | 80cf9c5, c6c1345 | 47 s, 37 s |
| Settling, which dropped 5,549 layers | 80cf9c5 | **Not done after 5 minutes** |
| The same | c6c1345 | 37 s, and then it grants |
| The rest of `fsck`, which found nothing | c6c1345 | 192 s |

At first each round looked up every layer and its parent, and shard 0 went alone before the others. Now
a round reads the references and the layers side by side, and looks up only what has lost its footing.
All shards go at once, and pins and stamps go 128 at a time. That catalog had only 138 links and no
names, so the last change is unmeasured.

The skew test passed at its first run, which proved little, so seven bugs were planted by hand: no
second pin, no second stamp, the old secret, no fence driven, links' holds kept, no pause, one round
only. It caught all seven. The churn test caught only the kept holds, so it is the weaker of the two.

Since b641d43 [forced starts](forced-start.md) share this settling, and it no longer reads every reference in each round.
The shards now pass one after another, a stamp has replaced the counts, and an unsettled shard refuses replays too. The times above are from before that.
The simulation and the models cover it for forced starts, and still know nothing of loading a backup.
