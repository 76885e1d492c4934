# Salvage: going back in time in one process

## The problem

A restore and a takeover took shards back in time while the cluster ran. Each shard scanned the bucket, and then all repeated their pins, names and fences to each other in rounds,
until one changed nothing. Every rule had to ask whether its shard was still recovering. Since the bucket has the log, `recover` needs none of that, and going back is left for rare cases:
a damaged log, rows that a bug has spoiled, a bucket that was rolled back, and the backups of earlier versions.

## The choices

| Question | Options | Choice |
|---|---|---|
| Where do the shards come to agree? | Rounds over the network, of which a loss needed three to cross one link. Or one process with all rows. | One process. A loss is then followed by a walk, and one pass is enough. It costs room for the whole catalog on one disk. |
| How do nodes get the rows? | Commit them through a new cluster, as a restore did. Or write bases and heads, and run `recover`. | `recover`. The nodes need no code for a salvage, and the operator runs one more command. |
| Which time can be chosen? | That of a base or segment, by the listing. Or a date in the state, set with each write. | The date, which costs 6 bytes a commit. A quiet shard may have a whole day in its head, and would have gone back that far. All shards now stop at one moment. |
| What keeps the old cluster out? | A new generation, which nodes poll every 2 s. Or a record of no history in place of each head. | Both. The record stops a leader that wakes before its next poll, and the generation stops its disks for good. |
| What keeps a half-written salvage from serving? | A file of steps on the operator's disk. Or a generation in which no node starts. | The generation. A second run needs nothing from the first one's machine, and of two runs only one can finish. It reads the logs again, and spares only the wait. |
| How is it undone? | Delete the generation's object, and take the bucket over from the old disks. Or keep a copy of each old head. | The copy. Undoing is then a salvage to an earlier time, and needs no disks. |
| What about late DELETEs? | A list in the bucket, written before every deletion. Or a wait of 20 minutes. | The wait. Only a salvage pays for it. |

Every link gets a new token and hold, even if its old hold is there. The link may have died in the commits that are given up, and the release of that hold may still be on its way.

Holders, tickets, fences and sandboxes' writers come from the newest rows that can be read. They describe machines, and those have not gone back.

## Time and memory

Four shards of synthetic layers, in chains of 20, were salvaged once at each size on a busy shared machine, with all files in memory and without the wait.
Those layers have no objects and no links, so the listing of the bucket and the new pins are not measured.

| Layers | Seconds | Processor seconds | Peak memory |
|--:|--:|--:|--:|
| 2 million | 9.4 | 11.7 | 262 MiB |
| 8 million | 29.5 | 46.8 | 276 MiB |

## Row formats 3 to 5

Commit 8dea747 stored layers in another format, and a large layer as one object. Converting its rows in place would have left a second layer reader in every host for good, since no key may be written twice.
So `salvage import` builds each layer again and publishes it in another repository. That changes the IDs, and needs the room twice.

## Wrong guesses

- The first date was the leader's clock, clamped to the interval that the store's `Date` header allows. In a test with right clocks, a snapshot from just after the chosen time survived.
  The leader's clock now counts unless it is more than 3 s outside that interval.
- A disk first counted as later than the log if its position was. But an old database that has been started goes on in a later term, so it would have displaced a whole log.
  A disk must now have every commit that the log's ownership records name.
- The first plan freed every sandbox's place. Its VM may still run, and a second one could then have opened it without a takeover.
